# New: a coil was lit beside one that the device's watchdog had lit

Found by model-run outside testing, after [W4](w4-heads-between-two-writes.md) was fixed. 0.4.0 has it too.

The gateway was paused for a second, and the watchdog that the manual asks for put its heads to Red. On waking it lit Yellow, and both were on for about 100 ms.

It trusted an acknowledged "off" until the connection was seen to close. Now, for a head whose coils take several requests, it trusts none after 100 ms with no write, or after the unit has been silent.
The time runs from when the last write would usually have ended, since a pause may fall within a request, and a slow device is no pause.

Forgetting at each silent reconnection was another idea. But some devices close after every answer, and no coil would ever go on. The time covers a watchdog that closes the connection.
Turning the others off before every write of an "on" needs no clock, but doubles the round of writes that every margin rests on.

Outside testing of the fix saw the fault twice in 580 pauses. The clock was read once for the check and again for the write, and a pause between the two went unseen. One reading now serves both.

That left a pause between the reading and the system call, and one during the silent reconnection, after which the same request was sent again. Either also let out a Green that was too old, on any head. No look at the
clock can be the last step, so `cells::punctual` sets a timer that signals the sending thread at the deadline. Its handler empties the buffer that the call is about to read, and a thread that wakes runs it first.
Closing the socket there would have cost a connection for each pause just *after* a send.

A second reading of that code found nothing unsound. The handler stores only to a thread-local that needs no setting up, each timer signals its own thread, and no task can move between threads within a send. The handler is
never restored, since another thread's timer may be set. But a timer that could not be made, as under `ulimit -i 0`, passed for a lost connection: the gateway reset it at each try, took the unit for silent and blamed the device. It is now made
ahead of the request, and a failure is named and fails only that write. `a_gateway_that_can_make_no_timer_says_so_and_reads_on_with_its_lamps_safe` shows it.

The test then failed once on a busy machine. Reading showed that two pauses in a row, within the same request, made a pause that request's usual time, and so hid the second. A time that is longer than any answer is waited for now
excuses nothing. `nor_if_two_pauses_in_a_row_make_one_write_seem_slow` shows it. Two shorter pauses still pass for a slow device, so the manual asks for a watchdog of 350 ms above `answer_ms`.

## Cost

One more round of such heads' writes after a pause. Two more system calls for each write of an unsafe value, and some `unsafe` code. A watchdog of under 100 ms is not allowed for, nor a pause of the whole machine inside the kernel's send.

## Test

`no_coil_goes_on_beside_one_that_the_watchdog_has_lit`, in `crates/lockstep/tests/field/modbus/heads.rs`, which no longer excuses the first write. The test in
`crates/host/cells/src/punctual.rs` puts a pause at the very spot.
