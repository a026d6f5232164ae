# New: an HTTP `set` whose client had given up was latched after a later one

Model-run outside testing found it by reading, and the test below then showed it.

While a feeder was down or no instance led, the console tried a `POST /v1/inputs` again for 30 s, whether or not its client was still there. Each try takes a new
[ticket](n-late-set-undoes-a-confirmed-one.md). So a client that timed out, and then set another value, could have that confirmed and then undone by the first.

The console now looks whether the client has hung up, after it has got a ticket and before it offers the value. A value that is set after that look has a later ticket. It costs nothing.
A client must close the connection that it gives up. A proxy that keeps it open has not given up, and the two requests then have no order.

Test: `a_set_is_not_tried_again_once_its_client_has_hung_up`, in `lockstep/tests/cluster/console.rs`.

## The first fix asked the wrong party

Outside testing of the fix paused the console, and the abandoned value won in 2 of 100 tries, or in 15 of 15 with a line break after the body. The look asked the server's task, which may not have read the close yet, and does
not read while it holds unread bytes.

It now polls the socket for the peer's close. We had taken that to need a second descriptor for each connection, which the server's count of files does not allow for. The server shares its one instead (`net/src/line.rs`), for a
lock at each read and write. A close that a cut keeps from the console cannot be seen, and such a request is one that was not confirmed.

Test: `a_set_is_given_up_by_a_close_that_the_server_has_yet_to_read`, which failed before. The paused console has no test of its own.

## A close can wait behind other bytes

With 2 MB after the body, the close could not be sent while nobody read them, in 3 of 3 outside runs. Any unread byte on the socket now counts as a close.
To read on until the close would take memory without bound, or drop requests. The cost is that a `set` with a request pipelined behind it may get 503.
So may one whose client sends a stray line break after the body, as model-run outside testing found.

Test: `a_set_is_given_up_by_a_close_that_waits_behind_megabytes`.

## O4: line breaks are no request

HTTP lets a server ignore line breaks between requests. So the look now takes up to 48 KiB of them off the socket, and then sees what is behind. After more than 1 KiB it waits 50 ms for the rest, since
the client's machine may have had no room for its close. Any other byte still counts as a close.

Test: `line_breaks_after_a_request_do_not_give_its_set_up`, which failed before.

## A client behind a cut

A client that timed out behind a cut could not deliver its close, so the console went on offering the command for the rest of its 30 s. A client that waits in silence and a client that is cut off look
alike until the console asks. HTTP has no safe way to ask, since many clients mishandle repeated interim answers, and the kernel's probes come at most once a second. So the console now probes, and gives the command up after 3 s
of silence. A client can close the remaining gap by sending its own time-out as `timeout`.

Test: `an_http_command_ends_at_its_time_out_and_when_its_client_is_cut_off`, whose client drops all incoming packets.
