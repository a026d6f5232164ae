# A lead that went home dropped a lamp

A model-run review listed it among the weakened promises.

## Cause

A standby resigned whenever its home was ready. That leaves a gap of up to about 130 ms, and the controller did not know when its lamps fall.

## Fix

Each driver's pulse now has the age at which its lamps fall, which is the limit less its margin. The standby resigns only while no lit lamp is within 130 ms of that. A lamp that is out already holds nothing up.

## Cost

A lead whose lamps never have that much to spare stays with its standby until `switch --home`. A large controller's gap can be longer, and is not measured.

## Test

`a_lead_goes_home_only_once_the_lamp_has_age_to_spare` in `crates/testing/sim/tests/simulation/lamps.rs`.
