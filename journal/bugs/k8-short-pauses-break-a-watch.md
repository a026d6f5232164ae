# Two short pauses of a driver invented a train, and merged two

Found by model-run outside testing. Two pauses of 110 ms, 12 ms apart, broke a watch whose wait is 200 ms.

- **Cause.** For 20 ms after any pause, new lines were dated from before it, in case a writer had been waiting with an old line for room in the pipe.
- **Fix.** That holds only if the pipe was found half full, or with over 128 lines, since a spliced pipe counts writes and not bytes. Otherwise the first look dates all later lines.
- **A wrong guess.** We first assumed sizes for sockets and terminals. Model-run outside testing then had a blocked writer's old line clear an occupied track.
  Any backlog in those now counts as full, which `any_backlog_in_a_socket_may_have_held_up_the_next_line` tests.
- **What is left.** A program that fills the pipe in a pause, or writes to no pipe, still loses those 20 ms. Its next line may truly be old.

Test: `a_line_from_after_a_pause_is_fresh_unless_a_full_pipe_may_have_held_it_up`.
