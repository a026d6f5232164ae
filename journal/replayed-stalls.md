# Replaying the stalls of real machines

## The problem

The simulator of small machines had been too kind three times. It gave `junctions` 48.3 Hz at three sites, where real machines made 36.5. Each time we fitted its pauses again, and it stayed wrong.

Bare probes on 63 rented machines showed why. **The machines hardly stand still, but their datagrams are late.** Beside `f04df5c6`, no timer was over 101 ms late, while datagrams were up to 274 ms late.
The delay arose at the receiver about twice as often as at the sender, and ten machines received 77% of the probes that were over 60 ms late. The simulator knew only machines that stand still.

## What it does now

`small_machines::Stalls` gives each machine four waits for each millisecond: for its processor, for datagrams in and out, and for its disk. Datagrams between two hosts stay in order, as they do in a queue.

A trace has only each probe's whole delay. We take a link's quickest probe as having met no queue. What the sender's next probe, to another machine, also had is booked to the sender, and the rest to the receiver.
A seed deals the recorded machines out to the hosts, and starts each at another moment.

The traces are large and belong to one rental, so they are not in the project. Tests use *drawn* stalls: queues that build up and drain, with heights from a Pareto distribution, and one late machine in six.
We chose their constants once, for a p99 of about 40 ms and a p99.9 of about 126, and a test holds them to that.

## How near it comes

These are `junctions` with 640 controllers on 63 hosts, with the code of `f04df5c6`. Each simulated row is one run of 20 s with seed 1. Every value equalled the reference.

| | Hz | Age median, p99, ms | Falls in 20 s |
|---|---|---|---|
| The simulator with quiet machines' pauses, at `8956e761` | 48.3 | | |
| Recorded stalls | 44.4 | 431, 641 | 6,844 |
| Drawn stalls | 44.5 | 384, 784 | 5,442 |
| Real machines, in a crowded rental of 0.5.0 | 41 to 45 | the limit | 8,175 to 9,676 |
| The real run beside which the stalls were recorded | 37.1 | the limit | 24,000 |

On the recorded stalls, `line` made 47.8 Hz with 49 falls, and `stations` 40.9 Hz with 19,717. Real machines in the crowded rental gave 46 to 48, and 37 to 42.

So it now shows the fault, but is still kinder than the run that it was recorded beside. The probes ran at top priority and were small, and the product's datagrams are neither.

## What it cannot show

- A design's own load does not change its stalls, and on real machines that load causes most of them.
- Stalls that several machines share are pulled apart, since each machine starts at its own moment.
- Drawn stalls have no pauses and no slow disks.

A simulated second of 640 controllers takes eight seconds of a core. Its profile is flat, with no function over 5%, so we left that alone.
