# New: `lockstep field` exited 0 with Green as a lamp's last value

Found by model-run outside testing. 0.4.0 has both cases.

| When | Cause | Fix |
|---|---|---|
| It got SIGTERM while safe lines waited for room in the pipe, and its instance led no more | A line counts as told once it is queued. The end cleared the queue, and then found nothing due. | A stream with a value in the queue gets the safe value in its last line. That also covers a live Red that waited. |
| Its reader died | A broken pipe passes for success, as suits `watch`. | It is a failure, with the message that a lamp may still be lit. |

## Cost

`lockstep field ... | head` exits 1.

## Tests

`a_slow_reader_gets_the_safe_values_that_still_waited_when_the_drivers_instance_lost_the_lead` and `a_driver_fails_when_the_reader_of_its_output_dies`, in `crates/lockstep/tests/field/blocked.rs`.
