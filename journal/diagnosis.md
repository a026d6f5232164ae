# Finding a stall's cause

## The problem

One dead controller stops the whole railway almost at once. With 1,000 controllers of `junctions`,
`status` counted 4 waiting streams straight after a kill, and all 3,549 at its next look, 0.6 s later.
From then on every stream looks alike from outside, so "which stream stopped first" is no use to
someone who arrives later.

## The design

Each buffer reports the one thing that it waits for. That makes the waits a graph with one arc out of
each node, so a chain has one end, and all chains together cost one visit to each buffer. Controllers
write these reports every fifth trigger whether or not anyone reads, so asking adds nothing to them.

Listing the dead nodes would have been simpler, and was the first `status`. It cannot say which of two
faults matters, and is silent about a fault that no supervisor sees. So known faults are worked out
first, and the chains decide who waits on each.

The diagnosis is a pure function of one survey. A shadow that differs, a one-way link and a deadlock
cannot be ordered from a supervisor, and are tested on surveys made by hand.

### The reports are not of one moment

They are up to 100 ms apart, so a healthy cluster shows circles of waits, and rows that are made and
have not arrived. A time-out on the stream cannot sort these out: a `bunched-ring` stands still for
seconds by design. Instead a chain ends at the first buffer that has just moved, and an end with no
known fault behind it counts only after 50 triggers. `status` said "healthy" in 25 of 25 looks at each
of `line`, `ring` and `bunched-ring` (96 controllers), and 20 of 20 at 1,000 `junctions` on a loaded
machine that held them well below 50 Hz.

### A hung controller looks healthy

Its last report says that it has just moved. Only two samples show that its trigger count stands still,
and they must be a third of a second apart. So `status` takes a second one only when some stream stands
still for no reason that the first shows. At 96 controllers that was 0.04 s at most when healthy, and
0.36 s to name a controller frozen by `ptrace`, which its supervisor cannot see. A slow ring pays the
0.36 s too. The console compares with its previous survey, at no cost.

## What was wrong at first

**Back-pressure was judged by the chain** (572775b): a stream counted as held back if any buffer on its
chain lacked room. With one of 96 `junctions` controllers down, that gave "8 streams wait on it, 326 more
by back-pressure", though nearly every aspect there depends on every controller. A shadow of the dead
controller's neighbour had run out of room before it ran out of values, in the chain that was looked at.
An operator would have concluded that larger buffers help. Now a stream waits if it is downstream of a
held-up value, whatever its chain passes. At 1,000 that gives 2,167 and 1,382.

**The critical cycle was the model's.** `routes` has a bound of 12.5 Hz and ran at 50 Hz with shadows,
while the code would have put its pace down to that cycle. The atlas now has the rate that the planned
stages allow, and `why` blames a cycle only below 50 Hz.

**A test believed the first "waits" that it saw.** It cut a controller off again before the last stall
had drained, so a stream waited, got the rows that were under way, and moved: 2 failures in 8 runs.
The diagnosis was right at both moments. The test now waits for a standstill, and then allows no retry.

## Cost

At 1,000 controllers, on a loaded machine (32 cores, load about 100):

| | Median | Worst of 20 |
|---|---|---|
| `status`, healthy | 77 ms | 447 ms |
| `why`, all stalled | 74 ms | 132 ms |

The health of all controllers is 1.1 MB of JSON. A binary form would be smaller, and was not worth a
second format at these times.

## Lamps on the page: sample, or follow?

Both are in the product, since the API needs following anyway. Each ran for two spells of 4 s at 1,000
controllers on the same loaded machine. Figures are in percent of one core.

| While a client holds | Console | Supervisor | Recorders |
|---|---|---|---|
| nothing | 0.0, 0.0 | 1.2, 1.2 | 144, 197 |
| `/v1/events`: four surveys a second, each with every aspect's latest value | 7.5, 6.8 | 4.8, 5.2 | 183, 194 |
| `/v1/values` on all 1,000 aspects | 24.0, 5.5 | 1.5, 1.5 | 280, 131 |

The load drowns the recorders' figures, so this does not show which is cheaper for them. The page samples
for other reasons. It needs the surveys in any case, all viewers share them, and one recorder of a zone
is asked; following costs each viewer a stream from all three. A lamp also goes dark in the same frame
that shows the stall. The price is that an aspect shorter than 250 ms may not be drawn, so the chosen
controller's values, and anything that drives real lamps, follow instead.

The page is a thousand plain buttons, not a canvas. Without a GPU, Chromium drew 232 frames in 4 s at
1,000 controllers, and the longest took 50 ms.
