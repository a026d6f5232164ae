# Each timed run of 0.5.0

[Performance](../docs/performance.md) has the summary. Each series had a fresh virtual machine with 32 AMD EPYC cores that ran nothing else, and release builds. Every run is listed.
*Waited* is the time for which the machine's processors waited for their host, in seconds over all cores.

## Against the baseline and HELICS

The new build is `1c83a022`. It lacks the last changes to the planner, the engine's queues and the media. Each round ran the rows below in order, with seeds 432359973, 942958458 and 119216775.
Every export was byte-identical to the reference, and every value of HELICS was right.

| Command | Measured for | Hz | us a controller-tick or federate-step |
|---|---|---|---|
| `SECONDS_TO_RUN=9 scripts/bench junctions` at `3a73aed` | 7 s | 25.11, 26.08, 26.11 | 247.9, 193.8, 213.6 |
| `scripts/bench-helics --steps 150 --hz 50` | 4 to 5 s | 30.80, 37.30, 35.16 | 1,345, 1,152, 1,255 |
| `scripts/bench-helics --steps 150` | 4 to 5 s | 32.35, 37.70, 35.30 | 1,236, 1,114, 1,212 |
| `SECONDS_TO_RUN=6 scripts/bench junctions` | 6 s | 49.46, 49.54, 49.50 | 146.7, 120.9, 145.2 |
| `SECONDS_TO_RUN=6 scripts/bench line` | 6 s | 49.66, 49.71, 49.55 | 124.7, 112.0, 115.5 |

The first three rows waited 21.2, 0.3 and 3.3 s together, and the last two 0.8, 0.1 and 0.4 s. So the first round was harder on the baseline and HELICS.

| Share, us | `junctions` | `line` |
|---|---|---|
| Controllers | 92.2, 73.9, 89.8 | 76.8, 66.3, 70.0 |
| Recorders | 32.2, 27.6, 32.9 | 28.9, 27.5, 27.8 |
| Media | 18.7, 16.2, 18.8 | 15.6, 14.8, 14.8 |

The median controller had 1,529 to 1,535 KiB (PSS), and the largest junction 27,515 to 28,001.

HELICS 3.6.1 ran through its Python binding, with a ZeroMQ core in each of 640 processes, and 16 brokers under one root. The brokers took 253 to 299 us of each federate-step.
We chose 16 so that no single broker would set the rate, and tried no other number at this size. Its TCP core did not connect within 20 s in one trial with eight federates, and we did not look into why.
So a tuned federation in C may well be faster. The old figure of 36 Hz at 680 us came from another machine and another script.

## Against the release

The release is `18f93c1f`, and the new build is `6ff5517a`. A later fix to a change's cross-check, `4ca5fc2e`, is not in it. The new build's `lockstep-bench` measured both binaries through `--lockstep`, at the default age limit.
Each round ran the release first. The seeds were 294826637, 869301435 and 631708953. Every value equalled the reference, and there was no fall and no blink.

The release's runs waited 1, 51 and **361** s, and the new build's 5, **598** and 57 s. In the new build's second run, a bare timer was up to 23 ms late.

`lockstep-bench run KIND --seconds 10`, in calm running. Times are in ms, and each reaction is a p99.

| Kind | Build | Hz | Age p50 | Age p99 | `plan`'s age | One controller | Shared stage | CPU, us | GB a day | Takeovers |
|---|---|---|---|---|---|---|---|---|---|---|
| `junctions` | release | 49.8, 49.9, 49.0 | 161, 158, 182 | 189, 183, 242 | 209 | 53, 45, 61 | 99, 87, 121 | 240, 235, 300 | 274, 265, 267 | 0 |
| `junctions` | new | 49.6, 49.7, 49.8 | 132, 120, 130 | 158, 149, 158 | 173, 154, 172 | 31, 32, 32 | 86, 72, 91 | 359, 399, 398 | 97, 82, 112 | 0 |
| `telemetry` | release | 49.8, 49.8, 49.8 | 121, 122, 127 | 141, 148, 157 | 169 | 45, 46, 46 | 76, 76, 83 | 276, 309, 308 | 322, 327, 324 | 0 |
| `telemetry` | new | 49.8, 49.6, 49.7 | 95, 103, 92 | 112, 171, 112 | 126 | 33, 49, 33 | 52, 80, 51 | 449, 483, 414 | 87, 87, 86 | 0, 1, 0 |
| `line` | release | 49.9, 49.8, 49.9 | 117, 123, 120 | 141, 168, 141 | 169 | 47, 49, 46 | 69, 80, 71 | 213, 267, 253 | 157, 162, 156 | 0 |
| `line` | new | 49.7, 48.5, 49.8 | 86, 144, 90 | 108, 253, 109 | 126 | 29, 75, 29 | 48, 122, 49 | 294, 430, 280 | 71, 56, 71 | 0, 3, 0 |

Over one hop of `telemetry`, the release had a p50 of 64, 65 and 65, a p99 of 84, 84 and 85, and at most 94, 110 and 124. The new build had 36, 40 and 36, then 57, 77 and 56, and at most 95, 177 and 93.
The simulator had given a p99 of 52 to 53, so we had expected to meet 55.

Every run of `telemetry` had three or four `substitute` events, under both builds. The release's second `junctions` and the new build's second `line` had one each. We did not look into them.

With `--deaths 3` on `junctions`, both builds lost the same hosts. Semicolons separate the rounds.

| Gap, ms | Release | New |
|---|---|---|
| Saved, at a death | 204, 190, 201; 195, 182, 190; 210, 195, 215 | 124, 146, 135; 115, 178, 185; 135, 135, 119 |
| Lamp, at a death | 294, 310, 287; 286, 282, 271; 300, 288, 313 | 144, 129, 146; 141, 190, 205; 178, 144, 144 |
| Saved, at a return | 140, 105, 100; 110, 120, 125; 85, 116, 4,234 | 65, 65, 182; 139, 96, 184; 65, 65, 163 |
| Lamp, at a return | 242, 216, 198; 172, 192, 216; 185, 235, 207 | 64, 84, 87; 163, 87, 172; 65, 66, 70 |

The gap of 4,234 ms looks like [a recorder that dates values by its catch-up](bugs/n-catch-up-times-after-a-cut.md), since no lamp waited. The new build's saved gaps of 182 and 163 ms did not show at the lamps either, and are unexplained.
Over the 4 to 5 s after a death or a return, the new build's slowest stream kept 48.5 Hz or more in the first and third rounds, and fell to 42.6 in the second. The release's kept 47.5 or more, apart from that gap.

| Other steps | Release | New |
|---|---|---|
| `SECONDS_TO_RUN=4 scripts/bench junctions`, each build's own script: Hz | 49.22, 48.16 | 49.57, 48.88 |
| Its CPU, us a controller-tick | 81.0, 108.1 | 124.3, 149.5 |
| `bundle --field '*'` of a `country` of 5,000, s | | 13.7, 14.4, 13.4 |
| Its CPU, s | | 23.5, 24.3, 22.7 |
| Its peak resident memory, KiB | | 1,990,188; 1,984,788; 2,047,248 |

The third round of `scripts/bench` did not fit in the series' time. `bundle` warned that 953, 2,704 and 571 outputs may fall during a takeover, with planned ages of 423, 491 and 424 ms.
`scripts/bench junctions 5000` has not run on this build.

## A quarter of a country

The page quotes [the two runs with five delays](country-on-real-machines.md#fifth-question) on rented machines. Their reactions through a centre had a p99 of 269 and 280 ms, and their busiest recorders wrote 204 and 203 GB a day.

## The performance page of 0.5.0

That page, with its targets and what it had not measured, is `docs/performance.md` at `f04df5c6`.
