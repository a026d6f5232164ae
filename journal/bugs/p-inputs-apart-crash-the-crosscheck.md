# Regression: no change went through once two inputs of a controller were apart

Found by model-run outside testing of the fix of [K16](k16-later-command-earlier-tick.md).

- **How it showed.** After an outage had left one input of a controller behind another, every attempt of a change failed, since the second machine's process had ended.
- **Cause.** That fix looks for each input's last command in the volumes that end the old plan. The cross-check reads none of those, and panicked on the missing head.
- **Fix.** It does not look. The commands are no part of what the two machines compare, just as the ledgers are not.
- **Test.** `a_change_goes_through_with_two_inputs_of_a_controller_apart_and_keeps_commands_in_order` in `lockstep/tests/service/far_apart.rs`.
