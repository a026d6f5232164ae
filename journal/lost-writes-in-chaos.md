# Power cuts and failed fsyncs in `chaos`

## The problem

A kill leaves every write in the kernel's cache, so no kill can show whether a receipt waits for its fsync. The `cut_power` of the process tests loses no write either, and
the tests that fail an fsync with `strace` keep its data. The fault had to lose unsynced writes and never a synced write, with no root and no hook in the recorder.

## Options

Only the last was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| A loop device or device-mapper | It covers all files and names, but needs root. |
| A FUSE file system | It covers all files, but needs `/dev/fuse`, which containers often lack, and would slow the whole trial. |
| Deleting the journal's last record after a kill | It cannot know whether that record was synced, so it would blame a correct recorder. |
| A hook in the store | The store would say what is synced, which is the thing under test. |
| `strace` | It does not save the bytes that a write replaces, and the journal overwrites in place. Under Yama's usual setting it cannot attach to a sibling's children. |
| ptrace from `chaos` itself | **Chosen.** It sees each write before the kernel does, and each fsync's true result. It costs nothing between faults. It covers only the journals, on x86-64. |

Two details matter. The last fsync hangs for up to 200 ms before the cut, so that an early receipt has time to be used. Writes are undone before the kill, while the recorder is
stopped and holds its lock, since a client reads the disks itself as soon as the run is dead.

## Results

All trials had 12 controllers of `junctions`, on 32 cores at a load of about 200. The wrong recorder was a throwaway edit that synced each journal record just before it wrote the next, and so after its receipts.

| Recorder | Faults | Outcome |
|---|---|---|
| The true one | 51 power cuts and 151 failed fsyncs in five trials, two of them without root, and two among other faults | Every promise was kept. |
| The wrong one | 32 kills of the run, a zone or all nodes | Not caught. |
| The wrong one | up to 8 power cuts, with three seeds | Caught with each seed. The run refused to resume, because its disks were older than what was saved, and `chaos` exited 1. |
| The wrong one | 8 failed fsyncs, with three seeds | Not caught. The likely reason is that the controllers survive and offer the lost entries again. |

[The manual](../docs/internals/faults.md#lost-writes) lists what these faults do not model. The largest gap is the files that other threads write: checkpoints and volumes.
