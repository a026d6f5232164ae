# W13: a blocked stderr or terminal hung a driver with Green as its last word

Found by model-run outside testing of 0.4.0.

## How it showed

With Ctrl-S pressed on its terminal, `lockstep field` stopped at the first line that it refused. It printed no Red, took no more scans, and SIGTERM did not end it.
The same happened with stdout on a terminal that nobody read. `lockstep modbus` served on, but never ended.

## Cause

Five places waited for a reader without limit:

| Place | Now |
|---|---|
| The cause of a refused scan was written by the one thread that serves. | It goes through the queue of notices. |
| The outbox wrote 4 KiB once `poll` showed any room. Only a pipe promises to take that much. | The write does not block, and what is left over goes first the next time. |
| `notice::flush`, at the end of `modbus`, `run` and `host`, and the list of stopped streams after it. | It waits 2 s. |
| The last error of a process. A node that failed would never have ended, and so never been started again. | `field`, `modbus`, `run`, `host` and nodes wait 2 s. Other commands still wait, since a pager may be reading, and a signal ends them. |
| A recorder's warnings, on the threads that store and serve. | They wait 50 ms. |

## What was weighed

A thread for stdout would have put two wake-ups into every 4 KiB, on a path that carries megabytes a second. Leaving `O_NONBLOCK` set would break the shell that shares the terminal. The first fix set it for one write at
a time, and model-run outside testing showed that two drivers on one pipe then restore each other's flag. So a pipe or terminal is opened anew, a socket has a flag for each
send, and only one that cannot be opened, such as another user's, is still switched.

The first test of a terminal wrote to a bare `/dev/ptmx`, and passed without the fix. It needs a whole pseudo-terminal.

## Cost

A process that ends with its stderr blocked loses its last lines.

## Tests

`crates/lockstep/tests/field/blocked.rs`. The recorder's warnings share the code of the last error, and have no test of their own.
