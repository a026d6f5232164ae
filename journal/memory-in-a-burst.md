# A recorder's memory in a burst

## Problem

With 5,500 integer inputs that change at every scan, a recorder grew to between 350 and 760 MB, where its journal has 16 to 24 MiB. Beside busy loops, [K118](bugs/k118-busy-machine-grows-recorders.md) still showed in one run of two. The aim is 250 MB.

Counted from the code, an unsealed value takes about 30 bytes at rest: its entry in two copies of the state, and its place in a column. Sealing added up to 70 more, and the allocator kept the peak of each thread that had sealed or judged.
All of that grows with the backlog, and the backlog grows while sealing waits for a core.

## Changes

These are single runs of that burst with a development build on four cores, which it saturates. The case asks for five, so the figures are not comparable with those above.

| Build | Real-time priorities | Largest recorder, MB |
|---|---|---|
| Sealing and judging at the ordinary priority, and blocks packed as they fill | yes | 841, and growing. No recorder answered `status`. |
| The same | no | 271 |
| That, with large allocations given back to the kernel | no | 208 |
| That, and an overdue recorder gives up its real-time priority | yes | 635 in the first 43 s. Recorders seldom answered, and the final `export` failed. |

We did not time the first two changes apart, nor the build before them on these cores. K118's script held in its one run, with 473 MiB for three recorders against 255 in calm running. Its limit is twice, so the margin is thin.

## A sealer with no core

In the first row, real-time work took all four cores, and the kernel leaves other threads a twentieth. No niceness helps then.

| Option | Verdict |
|---|---|
| Raise the sealer to a real-time priority | A volume takes a second, and would hold up ticks on one core. The peers' judges and HTTP threads would need it too. |
| Refuse entries beyond some backlog | A true bound, but a sealer that is stuck for another reason would then stop the trains. |
| **The committing thread gives up its real-time priority at 22 MiB** | It then shares the sealer's lot, so commits slow down only when cores are short, and by as much as sealing does. |

**That did not bound it**, as the last row shows, though memory now falls again between peaks. The sealer, the peers' judges and the HTTP threads still share a twentieth of each core with the committing threads and every other program.
The aim is met only while real-time work leaves some time over. Controllers that rest under strain would give that, and otherwise entries must be refused.

## A loan of the priority

Giving up the priority also [stopped the railway](returning-site.md#on-full-machines), so it is gone. A thread of the highest rank now lends a real-time priority to the others for 2 ms at a time. That has neither fault of the first option, since no tick waits for longer, and it reaches the judges too.
The measure is now the bytes that are in no volume. The journal's length had counted padding, and began again at a checkpoint that freed nothing.

These are single runs of the same burst, with its scans dated as drivers must now date them.

| Build | Cores | Largest recorder, MB |
|---|---|---|
| The loan, from 16 MiB on | 4, full | 330 in the first 40 s, and the run did not end in time |
| The loan from 8 MiB on, and a volume after 600,000 values | 4, full | 218 |
| That, with the cheaper controllers and media, and a burst of 60 s | 4 | 124 |
| A later build, in the whole case, with every value right | 4 | 98 |
| The third row's build, in a burst of 30 s | 2, full | 265, after the burst, and the run did not end in time |

So the aim is met on four cores, and just missed on two, where the case asks for five.

**K118's script now fails, although memory is less.** Three recorders had 130 to 134 MiB in calm running and 292 to 325 under load, where they had 255 and 473, and the limit is twice. Volumes keep coming, and no journal has over 7 MiB, so it is no backlog.
One arena for `malloc` changed nothing. Memory rises in two steps. The first has the size of the caches of volumes, which a starved checker would fill, and the second may be its large answers. We did not prove either, nor that it ends there.

## Not done

- The two copies of the entries could share their payloads. They are apart so that no client holds what a commit needs.
