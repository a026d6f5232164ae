# The cost of a trigger

## Problem

After [the first work on cache misses](cache-misses.md), all processes together still took 82 us a
controller-tick on `line`, 167 on `mesh` with shadows and 186 on `clique`, against a budget of 100. A
profile of `line` gave half to controllers, a third to recorders and a sixth to media, and no function
had more than 7%. The machine is virtual and has no hardware counters, so each cause below was inferred
from where samples fell, and then tried.

## Result

`scripts/bench` at 640, for 6 to 9 s, on an idle 32-core AMD EPYC virtual machine: the release (`58d5de5`)
and the later commit in turn, with fresh seeds. A cell is the median and range of three runs, in us a
controller-tick. The later commits also have other work, and with shadows they run other plans: `mesh` has
far fewer links than it had, and `clique` more.

| | Release | `e2efcbf`, half-way | Release | `f02115c` |
|---|---|---|---|---|
| `line` | 81 (65-88) | 64 (60-64) | 78 (65-81) | 60 (58-66) |
| `mesh` | 170 (165-206) | 80 (65-90) | | |
| `clique` | 195 (188-247) | 136 (120-166) | 219 (189-230) | 137 (127-190) |
| `clique --no-shadows` | 199 (194-219) | 131 (114-158) | | |

The half-way build was `e2efcbf` before a rebase. The machine's host was short of CPU in the worst runs.
`clique` still misses the budget, and these runs do not show the gain of the last two changes on it. At
`f02115c` it ran at 45 Hz instead of 49, for a reason in the latching of sensors, which adds 8% to each tick's cost.

The same work costs less on fewer cores, probably since their caches stay warmer. In single runs on a loaded
machine, `clique` took about 100 us for each 20 ms on 12 cores. `line` held to 2 cores took 38 us and ran
at 49.3 Hz, where the release reached 22.6.

## Options

These are hints from a loaded 32-core virtual machine, one run each, in us for each controller and
20 ms. *Side by side* means that both builds ran at once on the same cores, which cancels most of the
noise. Changes that share a row were not timed apart.

| Change | Measured on | Before | After | Kept |
|---|---|---|---|---|
| Controllers at equal addresses | `line` 300, side by side: controllers | 51.5 | 43.1 | yes |
| That, with flat tables, shared registers and mirrors left out of the per-buffer passes (`37185fe`) | `line` 640: controllers | 52.7 | 40.8 | yes |
| | `mesh` 640, with the shadows of that time | 117 | 72 | |
| Places in the medium's tables, claimed lines, longer heads, 16 kB datagrams within a host (`3646679`) | `mesh` 640: media | 24.1 | 13.7 | yes |
| | `line` 300, side by side: media | 22.1 | 17.5 | |
| Each run encoded once for all its readers; receipts without serde | `clique` 100, side by side: all | 228 | 224 | yes, barely |
| Entries inline, and moved into their logs in bulk (`9cd484d`) | `line` 640, side by side: recorders | 29.4 | 24.9 | yes |
| Steps of 8 bytes; each acknowledgement encoded once (`bca459c`) | `clique` 640, side by side: controllers | 64.0 | 59.8 | yes |
| Huge pages and a larger cache in `malloc` | `line` 300, side by side: recorders | 42.7 | 41.3 | no |
| Fat LTO with one codegen unit | `line` 300, side by side: all | 95.9 | 93.7 | no: a clean build took 4 minutes |
| Each process pinned to a core | `clique` 640, no shadows: all | 116 | 118 | no |

## What the costs were

**The branch predictor is cold too.** The largest single gain came from `setarch -R`, with no change to
the code. The likely reason is that a predictor is indexed by address: with randomisation each of 640
processes teaches it the same branches at other addresses, and without it each teaches the next. A static
executable had shown [half of this gain](controller-cpu.md), and was turned down because recorders and
media face the network. The flag is for one process, so now only controllers lose randomisation. They
still parse cells, which come through an authenticated medium and carry a seal. Forking controllers
from one parent would keep both, but needs `unsafe` and another way to be the supervisor's child.

**A first touch of a page costs 0.2 to 0.5 us**, even as a prefetch. So a cell whose value spilled from a
head of 32 bytes into its tail cost a medium more than the rest of its copy, and a recorder paid for two
pages of each log at every commit. Heads are now a whole line or two, the heads of busy cells share
pages, and a recorder stages a fifth of a second of entries before it moves them into their logs. The
metadata is still checked before the record goes to disk.

**Short messages are dear.** BLAKE3 hashes a message of one or two chunks without its wide instructions,
and the kernel charges by the datagram. Between two media of one host no MTU of 1,500 applies. This gain
does not carry over to traffic between hosts.

**An operation took about 10 ns**, and now takes about 2. It used to be 24 bytes of code and a register
of 16 bytes, all cold. Now all stages share one set of registers, faults lie apart and are looked at only
once there is one, and a step has 8 bytes. The first compact loop still took 5 ns: one `match` over all
operations made the compiler prepare the arguments of every arm before the jump. A firing that meets an
undefined value finishes in the general loop. Both loops call the same `Op::compute`.

**Varints are written by hand.** They replaced the `integer-encoding` crate in `37185fe`, and were not timed apart
until later. In a hot loop the crate is as quick: 1.1 ns to write a number and 1.1 to read one, against 0.8 and 1.6.
So it was put back, and run side by side on `clique` 100 with four seeds. It lost every pair, and the hand-written
loops stayed. Why it loses in real processes was not looked into.

| us a controller in 20 ms | By hand | `integer-encoding` 4.1 |
|---|---|---|
| controllers | 73.5, 81.1, 81.7, 86.1 | 76.6, 84.5, 82.6, 90.0 |
| media | 36.5, 38.4, 33.7, 46.6 | 41.2, 51.0, 41.0, 48.2 |

## Wrong guesses

- That recorders waited on their own page tables. Huge pages gained 3%, with a larger `malloc` cache
  included. The host's page tables, which a guest cannot change, are the remaining suspect.
- That processes lost their caches by moving between cores. Pinning took 4 us from recorders and gave 7
  to controllers.
- That encoding the same rows for dozens of readers was a main cost. It was about 2%.

## Not built

- **Machine code for stages.** Operations are now a tenth of a `clique` controller's time, which does not
  pay for writable code in a controller.
- **Direct writes of the journal.** Write-back through the page cache looked like a quarter of a
  commit's time in the kernel. But each commit now reads the record before it, to notice a file that
  was overwritten, and that would become a read from the disk.
- **Larger zones, or a longer step.** A recorder's kernel time goes with its fsyncs, so one zone for 640
  controllers should save about 5 us. It would put all clients on one HTTP thread, and a longer step
  would add to every reaction.
- **A short cut for idle triggers.** Waking up is most of a `line` controller's trigger, so there is little
  to skip. A ring that ticks once in ten triggers spends the budget on its timers alone; shadows are the remedy.
