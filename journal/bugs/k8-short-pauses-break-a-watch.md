# Two short pauses of a driver invented a train, and merged two

Found by model-run outside testing. Two pauses of 110 ms, 12 ms apart, broke a watch whose wait is 200 ms.

- **Cause.** For 20 ms after any pause, new lines were dated from before it, in case a writer had been waiting with an old line for room in the pipe.
- **Fix.** That holds only if the writer may have lacked room. Otherwise the first look dates all later lines.
- **A wrong guess.** We first assumed sizes for sockets and terminals. Model-run outside testing then had a blocked writer's old line clear an occupied track.
  For a while any backlog in those counted as full, which left them the bug. No count of bytes would do for a Unix socket: with the least buffer, six writes of one byte fill it.
- **So the kernel is asked**, before the first read after a pause. A backlog only grows in a pause, so a writer that has room then has had room throughout.

| Stdin | The writer has had room if |
|---|---|
| a pipe | a second writing end, opened for a moment, polls as ready. That also suits a spliced pipe, and a program that writes over 128 lines in the pause. |
| a Unix socket | `sock_diag` finds at most a quarter of the peer's buffer used, which is when a writer that polls would wait. |
| a terminal | under 2 KiB have come. Its buffer of 4 KiB counts bytes. |
| TCP | under 8 KiB have come, and under a sixteenth of the receive buffer. What waits for an acknowledgement at the far end is a delay of the network, which no reader can see. |

- **The same mistake elsewhere.** A pause between the look at the clock and the read hid a full pipe, and its writer's old line then passed for fresh. A pause is now measured to the read's end.
- **What is left.** A program that fills the buffer in a pause still loses those 20 ms, since its next line may truly be old. So does one whose socket was made in another network namespace, where the kernel does not tell.

Tests: `a_line_from_after_a_pause_is_fresh_unless_a_full_pipe_may_have_held_it_up`, `a_pause_inside_a_look_hides_no_full_pipe`, and those in `crates/host/field/src/lines/pipe.rs`.
