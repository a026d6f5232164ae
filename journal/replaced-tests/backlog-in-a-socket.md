# A backlog in a socket

`any_backlog_in_a_socket_may_have_held_up_the_next_line` demanded that after one line in a socket with ample room, the next be dated from before the pause. That is [the bug](../bugs/k8-short-pauses-break-a-watch.md) itself.
It was there to keep a blocked writer's old line from passing for fresh. `a_full_socket_or_terminal_may_have_held_up_the_next_line` demands that of writers that really lack room, on six kinds of socket and terminal.
