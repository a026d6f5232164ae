# New: the gateway wrote an output record from several ticks

Found by model-run outside testing, after [W10](w10-record-torn-by-requests.md) was fixed. 0.4.0 has it too.

## How it showed

A head was a record of `red` and `green`, on two neighbouring coils. No tick had both. But `green` needed another controller, and both coils were on for 10 to 30 ms at nearly every train, with no
fault. With that controller paused, they were on for the whole pause.

## Cause

Each field is a stream, and is saved when its stage is ready. The gateway took each one's latest value. W10's fix had made sure only that they share a request.

## Fix

The gateway *ties* a record's streams in its driver, which takes in a tick only when all have it, and dates it by the oldest. They are then planned as one: a field that is too old, or does not fit
its register, puts all at their safe values.

Showing the safe values whenever the ticks differ would need no memory, but the head would blink at each change, and a record with a counter would never be shown.

Arrays are not tied. Their elements are usually the lamps of different blocks, and one stall would put out all of them.

Outside testing of this fix found a record that stayed safe for good, in silence. A field that needs no input runs on through a stall and stays ahead, so its value of the common tick is always too old.
A value now counts as young as the last tick that still had it. That mended constants, but not a flasher, or fields that lead on two hosts.

More outside testing found that a record on two controllers was also torn for up to 47 ms when only one of them changed hands, since each gateway wrote its own field.

Such records cannot be shown. The flasher's value of the common tick has left the cells before a new gateway starts, and a field with a sensor of its own is truly old there. Falling back to each field's latest value would
tear the record, and making the planner hold fields together would stall streams that the model does not. So they are refused at the start. The catalogue says which of a controller's streams a chain of reads joins, since
those give any lead back. It also marks constants, whose value stands for the ticks from before a gateway started.

A change can still part a running gateway's fields. The record then has its safe values, and the gateway says so.

## Two drivers of one input record

An input record's fields counted as joined. Model-run outside testing gave them two drivers and paused one for 2 s. The other field stayed 95 ticks ahead, and a head that copied them was never lit again.

Drivers come and go after a gateway's start, so it can vouch only for what it reads itself. The fields now count as joined if its own map has them, or if they all follow `set`. Any other such head is refused.
We weighed making the controller hold a record's fields together. A spare field that no driver supplies would then stall the rest.

## Cost

Some records that would have worked are refused: those whose fields come from separate inputs of one driver, or from a record that another driver reads whole, or are joined only on other controllers. A record is as late as its slowest field. In the example, a stall of the neighbour now keeps the head green until that value is too old, as it would keep an enum.

## Test

`crates/lockstep/tests/field/modbus/records.rs`.
