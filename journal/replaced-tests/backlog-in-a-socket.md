# A backlog in a socket

`any_backlog_in_a_socket_may_have_held_up_the_next_line` demanded that after one line in a socket with ample room, the next be dated from before the pause. That is [the bug](../bugs/k8-short-pauses-break-a-watch.md) itself.
It was there to keep a blocked writer's old line from passing for fresh. `a_full_socket_or_terminal_may_have_held_up_the_next_line` demands that of writers that really lack room, on six kinds of socket and terminal.

That test first asserted the next line's date, which needed a look within 10 ms, and so a quiet machine. It now asserts what a read reports, with no clock. `a_pause_inside_a_look_hides_no_full_pipe` and the test of pipes cover the step from there to the date.
Its TCP writer has a buffer of 16 KiB, since with the least one it waited for acknowledgements, and not for its reader.
