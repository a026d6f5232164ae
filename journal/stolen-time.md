# Leads leave before the stall

## The problem

At three sites `junctions` made 48.1 Hz with 833 falls a minute, and the country 47.5 Hz with 5,074. We had put that down to our own takeovers.
So we laid each second's rate, takeovers, bare probes and `/proc/stat` side by side, for four runs at three sites and one of the country.

- A second with no long stall made about 49.5 Hz. One with an election mostly made 40 to 47, and one with only a handover 48 to 49.8.
- **Most elections were not needless.** Their host's bare datagrams were 100 to 400 ms late in that second. But they came too late, since the time-out and the takeover had then cost the ticks.
- **Most could be foreseen.** The host had been losing 30 to 60% of its time to the hypervisor for some seconds, and its partner hardly any. Its cells were mostly on time meanwhile, so no strain showed.
- The cause `no_driver` came with the same stalls. Real-time timers were then only 20 to 60 ms late, so we take it that ordinary processes starved, the tunnel among them.

## What foretells an election

Each row counts the hosts that the sign would have sent away, and the elections on those hosts that came in a later second. It leaves out what the moves would have done to the partners. Only hosts of one or two cores count.

| The sign, in one second | Three sites, 4 runs: departures | Of 58 elections | The country: departures | Of 28 elections |
|---|---|---|---|---|
| Over 25% stolen | 131 | 47 | 47 | 15 |
| **Over 35% stolen** | 89 | 39 | 29 | 15 |
| Over 50% stolen | 37 | 20 | 12 | 7 |
| Over 35% stolen, twice in a row | 67 | 30 | 21 | 9 |
| Under 20% idle | 117 | 40 | 29 | 14 |
| Under 20% idle and over 25% stolen | 86 | 38 | 18 | 9 |

We chose stolen time. Idle time is nearly as good, but a compiler takes it too, and delays no node. Only 10 of 59 elections came within 10 s of another move from their host, so we did not make the remaining leads follow an election.

## The changes

| Commit | Rule |
|---|---|
| `a57d7124` | Each percent of stolen time beyond the partner's and 25 more counts as 2 ms of strain. So 35% moves the leads in about a second, and one stall of 300 ms does not. |
| `bffaeb07` | If the hosts of the standby and of the recorder are strained, a leader gets four times its worst lateness, from 208 to 468 ms. A recorder on a calm host still decides sooner. |
| `16ca5fcc` | For a second after a stall of its own, a recorder elects nobody for late commits, unless another host is on time. |

The first holds only on one or two cores. A server's interlocking costs far more to move, and we have no figures for that.

## What each gains by itself

### Simulated

The traces have each real machine's stolen time and worst delays in each second, as one peak a second. Three runs each had three seeds, with 640 controllers for 30 s. Every value equalled the reference.
A cell has the median and the range of those nine. The switches are in `8619db01`.

| | Hz | Falls | Lamp-seconds dark | Leaders deposed | Leads handed over |
|---|---|---|---|---|---|
| Before | 48.7, 47.7 to 49.1 | 100, 34 to 831 | 5.4, 1.2 to 315 | 69, 45 to 125 | 3, 0 to 53 |
| Stolen time | **49.1**, 47.8 to 49.4 | **22**, 0 to 840 | 1.3, 0 to 348 | **33**, 6 to 89 | 98, 71 to 152 |
| The crowd's time-out | 48.7, 48.4 to 49.1 | 106, 34 to 228 | 6.0, 1.2 to 24 | 69, 44 to 121 | 2, 0 to 28 |

Stolen time gained rate in all nine, and dark time in seven. The crowd's time-out changed little but in the worst seed.
We took that for a cure, but it was luck: with both rules, that seed again had 47.9 Hz, a gap of 549 ms and 316 s of darkness. We have not found its cause.
**The simulator is too kind to the first rule**, since a partner with twice the leads stalls no more there, and always has room. We chose the rule on the same records, too.

A quarter of the country ran for 14 s on such traces of the whole, with the switches of `05f9960d`. A cell has the rate, the age's median and p99, the falls and the leaders deposed.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Without stolen time | 48.7; 221, 353; 18; 32 | 49.2; 215, 301; 2; 21 | 48.7; 221, 393; 11; 49 |
| **With it** | 48.9; 221, 332; 17; 24 | 48.7; 221, 306; 2; 19 | 48.9; 223, 303; 1; 19 |
| With it, and no [copies of receipts](proofs-beside-readers.md) | 48.8; 236, 355; 24; 24 | 49.0; 228, 335; 15; 19 | 48.8; 230, 330; 6; 19 |
| With it, and a third recorder that is visited as often as the others | 48.9; 219, 327; 17; 24 | 49.0; 217, 301; 4; 19 | 48.9; 221, 301; 0; 19 |

So in the country the rule saves elections, and **no rate**: 50 to 120 distant handovers cost what it gains.
Neither the copies nor the slow third recorder deposes a leader, and the copies lower the ages in each seed. So they are probably not why the quarter had become worse. That leaves the shorter time-outs of the same day, which we did not switch off.

### On real processes

| Case | Before | After |
|---|---|---|
| All three recorders stop together for 100 to 250 ms, three times in a row, for 10 s. Two runs each, with 30 controllers. | 7 and 9 takeovers; 37.0 and 37.8 Hz; 306 and 300 falls | **none**; 41.2 and 41.0 Hz; 236 and 189 falls |
| 100 controllers are squeezed onto one core. Takeovers in three seeds. | 0, 0, 47 | 0, 0, 2 |
| A mock of `/proc/stat` says that 20% is stolen, and then 45% | | Nothing moves, and then ten leads within 4 s, with no fall. |
| A calm trial of 40 controllers is starved by eight busy loops of higher priority. The most leads away, and the falls, in two seeds. | 20 and 33; 50 and 1,121 | 37 and 29; 1,125 and 1,250 |

**A starved machine is not cured.** The release ran beside those last trials, and moved all 40 leads in both, with 2,555 and 1,313 falls. Most moves were for a starved driver, and no event called the host late.
The first run of the squeeze had 33 takeovers and half the rate, but it set a test build against a release build. The table has release builds.

### On rented machines

A **good** rental at three sites, with a p99.9 of 10 ms, had too little stolen time to tell. Each run of `junctions` took 60 s.

| Three seeds | Hz | Falls | Age p99 | Elections | Handovers |
|---|---|---|---|---|---|
| The release | 48.47, 45.05, 45.42 | 3,216, 15,821, 8,019 | the limit | 20, 58, 84 | 31, 64, 58 |
| Before | 49.75, 49.65, 49.38 | 0, 0, 0 | 362, 429, 416 | 0, 1, 0 | 0, 15, 17 |
| All three changes | 49.60, 49.67, 49.08 | 0, 0, 94 | 405, 360, 427 | 3, 0, 29 | 35, 21, 59 |

**So real machines have not shown a gain**, and the third seed was worse. With `line` and `stations`, the new build had nine runs, 39 departures for stolen time and 23 bouts of elections.

- Twenty bouts were on hosts with about their usual number of leads. Two hosts with late disks or networks and little stolen time had twelve of them. One fsync of 315 ms came with 722 falls.
- Three were on one busy host, to which the rule had sent its partner's leads. They dropped about 300 of the 1,573 lamps. Room is judged from under a second of idle time, which varied there from 5 to 65%.
- Hosts with five or more extra leads had 5% of the time, and one bout. So twice the leads did not stall a host more often.
- One host left at 34%, and later had datagrams up to 272 ms late with no election.

We kept the rule for bad rentals, where the stalls that it foretells were most of the loss.

### Ten minutes with clients

On that rental, `junctions` made 49.37 Hz beside exports, backups and checks, with 1,168 falls in 19 spells. Every value equalled the reference. The three worst spells had 816 of those falls, and each came with an fsync or a network that was 150 to 340 ms late.

**Ages did not creep.** The median was 277 ms in the first minute and 262 in the last, and between those and 288 in the others. The p99 went from 483 to 380, and followed the stalls.

The benchmark called 7,886 of 86,569 substitutes needless, where earlier runs had under 1%. **That is very probably the machines' dates, and no lost reading.**

- They came at about 13 in every second, and `events` listed no input that took its safe value within the ten minutes.
- They grew with the rental's age under the release too. Its runs of a minute had 15 at first, and 943 half an hour later.
- Nothing kept the dates together. Bare probes showed machines up to 42 ms apart at first, and up to 100 just before this run.

The benchmark's trains go by each machine's date. So a standby whose date is ahead sees a train early, the leader rightly latches it, and the audit finds no train at that time. We argue that last step, since the records do not name the inputs.

### The whole country

The rental was good, with a p99.9 of 24 ms. `b883124a` ran for one minute, and `58685f84`, which has all three rules, for five. [The figures](figures-of-0.7.md) have the rest.

| A minute | Hz | Falls | Lamp-seconds dark | Elections | Handovers | Bouts of elections | Of those, after over 25% of stolen time |
|---|---|---|---|---|---|---|---|
| Before | 48.65 | 666 | 71 | 58 | 84 | 9 | 3 |
| After | 48.71 | 550 | 86 | 43 | 221 | 7.4 | 0.6 |

**The rules gained nothing that one minute can show**, as the simulated quarter had said. Hosts left 42 times for stolen time, and seconds with a handover made 49.07 Hz, against 49.09 with no move but homeward ones.
But twice the rule filled a partner. That one-core host had about 20 leads of its own, and within two seconds it lost 20 and 40 leads by election. A few hundred lamps fell in those seconds.
No interlocking moved in the five calm minutes, so their longer time-out has held.

## What stands between this and no fall

In those five minutes the mean stream lost 380 ticks of 15,000. The 58 seconds with or after an election lost 159. The others lost 0.9 each, of which the plan expects 0.26.

1. **One-core hosts that stall with little stolen time.** Of 37 bouts of elections, 21 were on hosts with under 30% of idle time, and only 3 followed stolen time. Four hosts had 16 of them. The five worst spells had 2,284 of the 2,748 falls, and in each a host lost its leads.
   Idle time foretold elections nearly as well as stolen time, so it is the next sign to try. But both partners are often as busy, so those leads need a third place or a cheaper tick.
2. **An election takes longer than a lamp has left.** Those spells had saved gaps of 300 to 390 ms, and the median age of 262 leaves 238. Ages are then overstated by 50 to 110 ms more. Only a lower calm age, or latching that waits for no one host, would cover that.
3. **A lost data centre takes its interlockings along.** Four moved within 120 ms of each other, the saved gap was 494 ms, and 2,663 lamps fell for up to 0.9 s. A large controller's time-out is 208 ms of that, and we take most of the rest to be its replay. The target of 300 ms needs a standby that keeps the state.

### The events `overflow` and `disagreement`

The overflows come from the generated load, and the release has them too. They name 54 inputs, each about once a minute: 46 of the 47 route requests that the trace ever makes, and 8 positions.
These inputs *rest* at their safe value of 0. A request leaves it for one scan, so each return counts as a train. By our reading, a train is paid only after a clear tick, and none comes while either driver reads the safe value. So the trains stay owed.
**Such short requests are therefore probably seldom latched, and the interlockings set fewer routes than the trace asks for.** We have not counted them in the saved inputs. The manual says that such a reading is not seen, and the values are right for the inputs that were latched.

The three disagreements are single sensors whose two drivers differed for 100 ms. A stalled driver or two machines' dates would do that, and we did not find out which.

## Not done

- Ages are still overstated by 50 to 110 ms after a takeover. We know no safe small cure.
- Handovers are not paced beyond the partner's room. Ten at once cost a real second about half a tick.
- *Large* still has two marks. The rank goes by a file's bytes, and the time-out by instructions. One mark would change the priority of controllers with many links or tables, which we could not time.
