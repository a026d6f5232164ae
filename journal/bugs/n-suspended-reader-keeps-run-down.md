# New: a suspended reader of a stopped run kept it from resuming

Found by model-run outside testing. After Ctrl-Z on `export | less`, a resumed run saved nothing, and nothing named the reader.

A reader held the recorders' disks, and only its own thread gave them up.

It needs them only to recover the zone. All that it reads afterwards is in memory, or in volumes, which never change. So it now lets go at once, and opens
them again only if their files have been written since. The thread is gone, and so is the byte in `lock` by which others asked for a disk.

At first it looked at the files before each page. Opening a store writes to it, so six readers at once kept each other opening the disks until most gave up, as model-run outside testing showed. It now
looks only when it asks for counts, or a read has failed, and a journal whose last record is only written again keeps its time. That was not all: each reader took some
of a zone's three locks, and read those stores before it gave up on the others. They now take all three first, in order.

A reader that is suspended while it opens the disks still holds them, and may be in the midst of a write, so its lock cannot be broken. A run or a recorder that finds such a holder now wakes it
until it has let go, and then suspends it again. One that a debugger has stopped is named in each recorder's error.

Another user's reader cannot be woken, and kept the run down. But it only copies the disks, so it now takes no lock. It compares all its copies with the files once it has made the last, and begins again if any differs.
That reads each journal three times instead of once.

The test of a reader that holds the disks used to look for it in `/proc/locks`, and missed it for a minute in two of four runs on a busy machine. It now steps the reader until that has a store open.

Tests: `a_run_resumes_beside_a_reader_that_is_suspended` and the four after it, in `lockstep/tests/service/readers.rs`.
