# K51: A late answer after a "busy" cleared an occupied track

Found by model-run outside testing. An occupied track was latched as clear, and its Green was lit.

## Cause

Any answer used up the passing over of the late one, also the serial gateway's own exception.

## Fix

Only an answer that is no exception does that now. One more answer is passed over.

## Test

`a_late_answer_is_not_believed_after_any_number_of_exceptions` in `crates/host/modbus/tests/simulation`.
