# Each timed run of 0.5.0

[Performance](../docs/performance.md) has the summary. Each series had a fresh virtual machine with 32 AMD EPYC cores that ran nothing else, and release builds. No run was repeated or left out.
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
