# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and what
failed. A figure here is from the time of its decision. [Performance](../docs/performance.md) has the
current ones, and [the architecture](../docs/internals/architecture.md) shows where each part fits.

[Bugs](bugs/README.md) has one account for each bug: how it showed, its cause, its fix and its test. The folder [replaced-tests](replaced-tests) lists each test that a redesign
outdated, with the test that keeps its scenario.

## From text to a graph

| File | Question |
|---|---|
| [model-language](model-language.md) | How are two dialects of Lustre read without misreading either? |
| [provers-readings](provers-readings.md) | Where do Kind 2 and JKind read a model otherwise than we did, and how was that found? |
| [provers-with-inputs](provers-with-inputs.md) | What did a search with inputs, run until it found nothing, add to that? |
| [kind2-v4](kind2-v4.md) | How do lazy branches, restarts and datatypes run with no change to the runtime? |
| [reference-evaluation](reference-evaluation.md) | Does the reference evaluate on demand, or in a fixed order? |
| [flattening](flattening.md) | Why are signals simplified only after they are ordered? |
| [constant-tables](constant-tables.md) | How is a large table read without unrolling it? |
| [placing-parts](placing-parts.md) | How is part of a call or a composite placed by itself? |
| [reading-csv](reading-csv.md) | Which spreadsheet habits are read, and which are refused? |

## Planning for speed

| File | Question |
|---|---|
| [baseline](baseline.md) | How fast is the textbook design, which all later figures are compared with? |
| [stages](stages.md) | Which operations may fire as one? |
| [windows](windows.md) | How far may a producer run ahead: uniformly, or as a schedule says? |
| [bank-depth](bank-depth.md) | How many missed ticks may a stage make up? |
| [trade-offs-pace](trade-offs-pace.md) | What do a faster medium, two triggers, frequent snapshots and ride-through cost? |
| [ride-through](ride-through.md) | How does a producer outlast a stalled consumer without wide windows? |
| [affordable-lead](affordable-lead.md) | How much lead may a producer take, if giving it back must not break the promised rate? |
| [small-lead](small-lead.md) | Why is the lead 8 ticks, with nothing estimated at run time? |
| [one-ride-rule](one-ride-rule.md) | Which one rule replaced those for starting, following and repaying a ride? |
| [reaction](reaction.md) | Where did the reaction time go, and which waits could be dropped? |
| [long-paths](long-paths.md) | How does a same-tick path of 300 hops react in time? |
| [shadows](shadows.md) | Which stages are copied to beat the cycle bound: cores, halos or both? |
| [racing-shadows](racing-shadows.md) | How does a junction reach 50 Hz when no budget can gather its neighbours? |
| [ceiling-without-shadows](ceiling-without-shadows.md) | Could any protocol make junctions and all-to-all groups faster without copies? |
| [slack](slack.md) | How do junctions hold 50 Hz on one-core hosts, and what does that cost in age? |
| [zones-by-geography](zones-by-geography.md) | Where do zones and routes go when hosts are at three sites? |
| [concentrators](concentrators.md) | How do a junction's many neighbours reach it without relays? |
| [just-in-time](just-in-time.md) | How can windows be wide without making values old? |
| [levellers](levellers.md) | Why does a line grow old with time, and what keeps its sensors level? |
| [reserve](reserve.md) | How does a late delivery cost no tick, without making values old? |
| [draining](draining.md) | How soon do ages fall after a stall, what does that cost in rate, and when is a lamp lit again? |
| [creeping-ages](creeping-ages.md) | Why did stated ages rise for as long as a deployment ran? |
| [wide-rows-to-many](wide-rows-to-many.md) | Why is one wide row slow to send to many readers? |
| [inherited-ticks](inherited-ticks.md) | How may a takeover make up its ticks, without making a timer run fast? |
| [gatherers](gatherers.md) | How are the lamps at a junction kept off slow routes? |
| [direct-cores](direct-cores.md) | Which routes does a large core's traffic take? |
| [even-ticks](even-ticks.md) | Why does a stage stay a tick late, and what does that cost in reaction? |
| [where-the-age-goes](where-the-age-goes.md) | What lies on the critical path of a lamp's age, what is the limit, and what should be built next? |
| [ages-at-three-sites](ages-at-three-sites.md) | What makes up a lamp's age, and which levers gained nothing? |
| [country](country.md) | What is a country's roofline, and how is a centre with 500 field controllers planned? |
| [placement](placement.md) | How are blocks placed for the best cycle ratio? |
| [prediction](prediction.md) | How does `plan` predict a rate, and how well? |
| [cost-model](cost-model.md) | What does the planner charge for, and what does it know of hosts? |
| [prices-of-a-trigger](prices-of-a-trigger.md) | How long does a controller take, and why are shadows chosen by other prices? |
| [plan-time](plan-time.md) | Where did the seconds before the first tick go? |

## Controllers and the medium

| File | Question |
|---|---|
| [cells](cells.md) | How does a cell survive a writer that is killed in mid-write? |
| [controller-cpu](controller-cpu.md) | Where do a controller's CPU time and memory go? |
| [cache-misses](cache-misses.md) | Why did a link cost microseconds, and what did prefetching and layout save? |
| [cold-lines](cold-lines.md) | What does a cache miss cost, and which hints pay? |
| [one-copy-of-the-cells](one-copy-of-the-cells.md) | What does one inbox for both channels gain, and how is so small a gain measured? |
| [idle-standbys](idle-standbys.md) | What may a standby leave out of its trigger, if it is to write the same cells? |
| [rows-encoded-once](rows-encoded-once.md) | What do link cells of fixed fields save, and what keeps a trigger from the prototype's cost? |
| [direct-calls](direct-calls.md) | Why did most calls go through a table, and what is left of a tick? |
| [flat-engine](flat-engine.md) | Why did flat tables save a twentieth of a trigger, where a prototype saved most of it? |
| [calm-triggers](calm-triggers.md) | What does a trigger gain if it works only on what has changed, and if its code lies side by side? |
| [crowded-machines](crowded-machines.md) | What happens with thousands of controllers on one machine? |
| [cost-of-a-trigger](cost-of-a-trigger.md) | What else is cold when a process wakes, and what made links and operations cheap? |
| [trigger-allocations](trigger-allocations.md) | How is a trigger shown to allocate nothing? |
| [bulk-data](bulk-data.md) | What held back wide rows, large state and thousands of outputs? |
| [segment-size](segment-size.md) | How many media, and how often do they refresh? |
| [loss-healing](loss-healing.md) | How is a lost datagram made good when no next write comes? |
| [datagram-authentication](datagram-authentication.md) | How are replays and replaced hosts shut out, with no disk or wall clock? |
| [host-keys](host-keys.md) | How does each host get keys of its own, which can be revoked? |
| [frame-cipher](frame-cipher.md) | Which cipher survives a machine that is put back with its memory? |
| [relays](relays.md) | How are a host's datagrams bounded, whatever its number of peers? |
| [snapshots](snapshots.md) | Do snapshots get cells of their own, or travel in the log? |
| [feeder-lease](feeder-lease.md) | How is a dead sensor told from a steady one, with no clock to compare? |
| [sets](sets.md) | How is a `set` latched once, by way of a feeder that remembers nothing? |

## Sensors, lamps and standbys

| File | Question |
|---|---|
| [field-cells](field-cells.md) | How does a driver reach a controller that has no socket? |
| [one-writer](one-writer.md) | How do two hosts' drivers hand a lamp over, with no blink and no green left behind? |
| [modbus](modbus.md) | What did the gateway guess about its map and its devices, and what does it cost? |
| [modbus-cycle](modbus-cycle.md) | Why is Modbus a fixed cycle, and which maps can it keep safe? |
| [modbus-two-gateways](modbus-two-gateways.md) | Who puts out a dead gateway's lamps, and what if the plan changes under a gateway? |
| [modbus-vouching](modbus-vouching.md) | How does a gateway say that it has lost one unit? |
| [modbus-second-death](modbus-second-death.md) | What keeps a shared unit's lamps in time if both gateways die? |
| [modbus-kernel-queues](modbus-kernel-queues.md) | How is a write recalled from this host's kernel? |
| [modbus-one-write](modbus-one-write.md) | Why does every write set all of a unit's lamps, and what keeps a write from coming late? |
| [modbus-one-view](modbus-one-view.md) | Why do a gateway's two channels share their drivers? |
| [ages](ages.md) | How old is a value, when no two clocks are compared? |
| [gate](gate.md), [gate-trial](gate-trial.md) | How is a value used as soon as it is committed, and what did a trial of that find? |
| [gap-at-the-lamp](gap-at-the-lamp.md) | Where does the time go between a host's death and a lamp's next value? |
| [links-and-areas](links-and-areas.md) | How does a lost station stop only itself? |
| [planned-ages-of-links](planned-ages-of-links.md) | How does one area learn the ages of its links? |
| [who-speaks-for-an-area](who-speaks-for-an-area.md) | How does a link know its own area's present hosts from all others? |
| [slewed-clocks](slewed-clocks.md) | How do ages stay true while a time service slews a clock? |
| [frozen-clocks](frozen-clocks.md) | How do ages count an early or a short freeze? |
| [failed-drivers](failed-drivers.md) | When may a safe value stand in, and when should a standby take over instead? |
| [held-trains](held-trains.md) | How does a silent standby learn that it may forget a train? |
| [counted-trains](counted-trains.md) | How is each train latched once, with no clocks compared? |
| [timed-scans](timed-scans.md) | What replaced the guesses at a line's age, and at the trains of a move? |
| [declared-meanings](declared-meanings.md) | Why has a link a version, and why does a restore ask about a backlog? |
| [links-by-ticks](links-by-ticks.md) | Why does a link need no second source? |
| [waking-drivers](waking-drivers.md) | What does a driver save if the medium wakes it? |
| [commands-now-or-never](commands-now-or-never.md) | How is a command kept from outliving its client? |
| [safe-values-and-assumptions](safe-values-and-assumptions.md) | Can safe values beside readings break what the proof assumed? |
| [two-channels-in-drivers](two-channels-in-drivers.md) | How far can software protect a driver from a bad bit? |
| [drivers-across-a-change](drivers-across-a-change.md) | What becomes of a driver, its codes and its declarations when the model changes? |
| [standby-election](standby-election.md) | Who decides that a controller is dead? |
| [stale-invitations](stale-invitations.md) | Why did lamps fall every ten seconds, after some calm minutes? |
| [time-outs](time-outs.md) | How long may a leader be silent, on machines that stall? |
| [bounded-stalls](bounded-stalls.md) | How long may one host hold the railway up, and what does a move of a lead cost? |
| [hosts-time-out-together](hosts-time-out-together.md) | Which silences mean a death, by the recorded stalls of real machines? |
| [warm-or-hot](warm-or-hot.md) | Does a standby compute all along, or start from the log? |
| [deadlines-for-cells](deadlines-for-cells.md) | Which cells can wait for another frame, and what does that save? |
| [stolen-time](stolen-time.md) | What foretells a stall, and when is an election not worth its cost? |
| [resting](resting.md) | How does a full host shed load, and how long may a strained one be silent? |
| [leaving-a-strained-host](leaving-a-strained-host.md) | How is a late host or a bad link measured, and when do leads leave it? |
| [takeovers-of-real-processes](takeovers-of-real-processes.md) | Where does a real takeover spend its time? |
| [going-home](going-home.md) | When does a lead return to its home? |
| [two-channels](two-channels.md) | How does a controller that computes wrongly fall silent, and what does that cost? |
| [two-channels-tested](two-channels-tested.md) | What did testing the two channels find outside them? |
| [cost-of-two-channels](cost-of-two-channels.md) | What was tried to make two channels cheaper? |
| [cost-of-a-centre](cost-of-a-centre.md) | Where does a central interlocking's time go? |
| [fewer-visits](fewer-visits.md) | What starts each datagram, and how much less often can a small host visit its peers? |
| [entries-sent-once](entries-sent-once.md) | How does an entry cross the network once, with no change to the log's rules? |
| [proofs-beside-readers](proofs-beside-readers.md) | How does a far sensor reach its interlocking in one crossing, and how are the country's zones formed? |
| [hubs-at-their-floor](hubs-at-their-floor.md) | Can prices or periods unload the busiest small hosts, and where do one machine's packets come from? |
| [wake-ups](wake-ups.md) | What does a small host pay for waking its processes? |
| [wrong-in-both-channels](wrong-in-both-channels.md) | How could one bad instruction fool both channels? |

## The log and its storage

| File | Question |
|---|---|
| [controllers-without-disks](controllers-without-disks.md) | Why recorders, when each controller could sync its own disk? |
| [log-start](log-start.md) | How does a controller get its log back in three triggers? |
| [log-catch-up](log-catch-up.md) | How does a recorder find where its log parts from a peer's? |
| [log-recovery](log-recovery.md) | What may be shown after a restart, or of a stopped zone? |
| [group-commit](group-commit.md) | Why is there a journal in front of redb? |
| [commits-of-one-page](commits-of-one-page.md) | How does a recorder write a quarter as much? |
| [recorder-cpu](recorder-cpu.md) | What can a recorder spare without a longer step, and what holds it up? |
| [steps-with-news](steps-with-news.md) | What does a recorder gain by touching only the logs with news, and who gets the core first? |
| [rarer-steps](rarer-steps.md) | What does a commit cost, and which way of writing is cheapest? |
| [cheaper-commits](cheaper-commits.md) | What do the read-back, compression and rarer steps cost, and do the load cases hold? |
| [spinning-channels](spinning-channels.md) | Why did one recorder hold its host for a second? |
| [memory-in-a-burst](memory-in-a-burst.md) | What keeps a recorder small when every value changes, or when no core is free? |
| [slow-disks](slow-disks.md) | Why did a slow fsync cost rate, and not only reaction? |
| [one-zone-a-machine](one-zone-a-machine.md) | How many recorders does one machine need? |
| [history-blocks](history-blocks.md) | How does a day of history fit in 5 GB? |
| [one-store](one-store.md) | How do repair, changes, backups and upgrades share one format? |
| [disk-writes](disk-writes.md) | What does a recorder write in a day, and why is its journal not compressed? |
| [dropping-history](dropping-history.md) | How are old ticks dropped from a chain of hashes, while it is repaired and read? |
| [floor-through-changes](floor-through-changes.md) | What can `--keep` drop where regions are far apart? |
| [files-under-a-recorder](files-under-a-recorder.md) | How does a running recorder notice that its files are gone? |
| [mixed-files](mixed-files.md) | How are files from two histories of one store kept from making a third? |
| [old-disks](old-disks.md) | Who can tell that a zone was put back from backups? |
| [restored-zones](restored-zones.md) | How is a zone kept from feeding others from a second history? |
| [eras](eras.md) | How is there one history after any restore? |
| [digests](digests.md) | How are memory images and revived inputs told, which counts cannot see? |
| [damaged-stores](damaged-stores.md) | Is a damaged store mended, or set aside? |
| [returning-site](returning-site.md) | Why did a site that came back stop the others, and when is an era needed? |
| [replay-by-zones](replay-by-zones.md) | How does an era open in a second at 5,000 controllers? |
| [faulty-recorder](faulty-recorder.md) | How is a recorder that computes wrongly outvoted? |
| [salvage](salvage.md) | How is history read from a zone that refuses to start? |
| [endorsed-checkpoints](endorsed-checkpoints.md) | When may a replay begin at a state that a checker has stored? |
| [no-dates-in-decisions](no-dates-in-decisions.md) | Which decisions rested on a wall clock? |

## Running and operating

| File | Question |
|---|---|
| [supervision](supervision.md) | How are hundreds of processes started, restarted and never orphaned? |
| [control-plane](control-plane.md) | How did the supervisor and `change` become state machines that a simulator runs? |
| [resuming](resuming.md) | What does a resumed run keep, and what does it refuse? |
| [upgrades](upgrades.md) | How is a release's data kept readable, and two versions kept apart? |
| [rolling-upgrades](rolling-upgrades.md) | How does a running railway move to another binary? |
| [repair](repair.md) | How is lost redundancy rebuilt with nobody on duty? |
| [repair-by-exchange](repair-by-exchange.md) | How does a repair avoid a change of plan, and when may it give up a disk? |
| [change-side-by-side](change-side-by-side.md) | Why did preparing a change take so long, and how could a host hold two plans? |
| [changing-a-running-plan](changing-a-running-plan.md) | How is a model changed while it runs? |
| [gap-at-a-change](gap-at-a-change.md) | Where does the pause at a change go? |
| [switch-without-supervisor](switch-without-supervisor.md) | What do the new nodes really wait for, and what would two live plans gain and cost? |
| [own-ticks](own-ticks.md) | How do unlinked regions change at different ticks? |
| [what-shares-a-tick](what-shares-a-tick.md) | Which columns must be at one tick, and what is the present where they are not? |
| [old-releases-in-one-crate](old-releases-in-one-crate.md) | Where does the code for old releases belong? |
| [formats-of-0.5](formats-of-0.5.md) | Does the data of each earlier release open and go on? |
| [release-0.7](release-0.7.md) | Does 0.6.0 upgrade by the changelog's steps, and does 0.7.0 install and run without root? |
| [named-operators](named-operators.md) | How are a desk's rights checked and revoked? |
| [control-centre](control-centre.md) | How do thousands of clients follow inputs and outputs, and where does an alarm get its start? |
| [opc-ua](opc-ua.md) | How does a control centre read and command the railway by OPC UA, with no promise weaker than by HTTP? |
| [revocation-quorum](revocation-quorum.md) | When is a bundle surely revoked, and who may command a host that cannot ask? |
| [changes-as-eras](changes-as-eras.md) | Who decides a change, and how does a host that missed it find out? |
| [dead-pairs](dead-pairs.md) | How does a change go round a dead pair, and retire a host? |
| [carried-state](carried-state.md) | Which old memory is a new one, and when must the user say? |
| [carry-by-proof](carry-by-proof.md) | Which state may a change carry without asking? |
| [change-cross-check](change-cross-check.md) | What keeps a faulty machine from handing over a wrong plan or state? |
| [properties](properties.md) | How are the proved properties evaluated, with no effect on a stream? |
| [histories-of-properties](histories-of-properties.md) | Which of a property's memories go on across a change? |
| [hosts-and-tokens](hosts-and-tokens.md) | How are hosts found with no master, and callers let in? |
| [proven-addresses](proven-addresses.md) | Which of a name's addresses is the host? |
| [first-start](first-start.md) | How is a first start told from a wiped disk? |
| [scale](scale.md) | What broke on the way from one machine to 10,000 controllers? |
| [small-hosts](small-hosts.md) | What does it cost to give each controller a host? |
| [small-machine-simulator](small-machine-simulator.md) | How is a small machine simulated, and how true is that? |
| [replayed-stalls](replayed-stalls.md) | How are the late datagrams of real machines simulated? |
| [stalls-at-three-sites](stalls-at-three-sites.md) | What did the remedies for stalls gain on real machines, and where does the time go now? |
| [prices-on-rented-machines](prices-on-rented-machines.md) | What do a datagram, a wake-up and a durable write cost on the rented machines? |
| [fewer-visits-at-three-sites](fewer-visits-at-three-sites.md) | What did the cheaper tick gain at three sites and in a quarter of the country, and where does the time go now? |
| [commit-only-changes](commit-only-changes.md) | Why is every tick committed, although few change an input? |
| [first-savings-on-one-machine](first-savings-on-one-machine.md) | What did the first cuts in CPU and packets gain together? |
| [a-third-cheaper-on-one-machine](a-third-cheaper-on-one-machine.md) | What do the flat engine and the cheaper services gain together, and what do they cost? |
| [unfinished-work](unfinished-work.md) | Which written changes have not landed, and which checks are owed? |
| [real-machines](real-machines.md) | What broke on 16, 64 and 670 separate machines? |
| [three-sites](three-sites.md) | What limits 63 real one-core machines at three sites? |
| [country-on-real-machines](country-on-real-machines.md) | How does a country run on its own machines? |
| [readers-and-streams](readers-and-streams.md) | How are readers of history kept from slowing the streams? |
| [crowds](crowds.md) | How is one party kept from using up what all share? |
| [watch-follows-every-recorder](watch-follows-every-recorder.md) | Does a client follow one recorder, or all three? |
| [hubs-and-hosts](hubs-and-hosts.md) | Which controllers and recorders share a host, when a network costs by the packet? |
| [reading-large-runs](reading-large-runs.md) | Why was `verify` hardly quicker than the cluster, and what spun on a stopped run? |
| [surveys](surveys.md) | How does one client hear 168 servers within a second? |
| [live-page](live-page.md) | What may the page call live, and where are incidents kept? |
| [safety-settings](safety-settings.md) | How is every altered safety setting shown and recorded, even one that is added later? |
| [events](events.md) | Where are events stored, and how does a value keep its time when a recorder was away? |
| [outages-from-saved-times](outages-from-saved-times.md) | How do the saved times decide on outages, without reading months of them? |
| [events-without-guesses](events-without-guesses.md) | How is every outage recorded, with no wall clock and no guessed grouping? |
| [outages-from-the-recorders-hosts](outages-from-the-recorders-hosts.md) | Which one source tells of every outage, and how does `events` stay quick and short at 400 hosts? |
| [operating-the-country](operating-the-country.md) | How do `status` and `events` answer for 400 hosts within a second, and in few lines? |
| [commands-from-the-log](commands-from-the-log.md) | How is each latched command listed exactly once? |
| [diagnosis](diagnosis.md) | How is one cause found among thousands of stalled streams? |

## Testing

| File | Question |
|---|---|
| [railway-models](railway-models.md) | How is a generated railway kept from masking a wrong value? |
| [differential-testing](differential-testing.md) | How are the passes compared with the reference on random models? |
| [random-networks](random-networks.md) | Why did random models never have the shape that stopped a railway? |
| [simulator](simulator.md) | How are faults a few milliseconds apart made repeatable? |
| [log-model-check](log-model-check.md) | How is the log's real code model-checked, and how deep? |
| [fault-checking](fault-checking.md) | How are the promises checked from outside, and what did that find? |
| [chaos-for-takeovers-and-restores](chaos-for-takeovers-and-restores.md) | What did faults during takeovers, restores and changes find? |
| [lost-writes-in-chaos](lost-writes-in-chaos.md) | How are power cuts and failed fsyncs injected without root? |
| [trains-in-chaos](trains-in-chaos.md) | How is a missed or an invented train told from outside, when any node may stall? |
| [checking-trains](checking-trains.md) | Does an outside checker find a train missed, merged or repeated? |
| [outside-check](outside-check.md) | Do the promises hold under an oracle that shares nothing with the product? |
| [outside-check-0.4](outside-check-0.4.md) | Do they hold with real partitions, power cuts, memory images and hosts that come and go? |
| [outside-check-0.5](outside-check-0.5.md) | Do they hold at 640 controllers, with bit flips, links, changes and upgrades? |
| [outside-check-0.6](outside-check-0.6.md) | Do they hold, and do the scripts of earlier bugs pass, after the fixes of 0.5.0's bugs? |
| [outside-check-of-declarations](outside-check-of-declarations.md) | Do one write, timed scans, versions and the alarms hold against pymodbus? |
| [outside-check-0.7](outside-check-0.7.md) | Do they hold in 0.7.0, with distant hosts, overload and Modbus? |
| [outside-scripts-0.5](outside-scripts-0.5.md) | Do the scripts of earlier bugs pass on 0.5.0? |
| [order-of-ci](order-of-ci.md) | In which order do the checks finish soonest? |
| [intermittent-tests](intermittent-tests.md) | Which tests fail only sometimes, and why? |
| [quick-builds](quick-builds.md) | Why was everything built again for each choice of tests? |
| [shrinking-0.7](shrinking-0.7.md) | Why is the source larger than that of 0.6.0, and what could still go? |
| [assumptions](assumptions.md) | Do Linux and the libraries promise what the code assumes? |

## Figures

| File | Has |
|---|---|
| [where-the-time-goes](where-the-time-goes.md) | each phase of 640 controllers beside its limit, and the size at which the rate breaks |
| [starting-point-of-0.7](starting-point-of-0.7.md) | one machine, three sites and the country with `f04df5c6`, beside their limits |
| [cost-of-the-fixes](cost-of-the-fixes.md) | 0.5.0 timed in turn with the fixes of its bugs |
| [figures-of-0.7](figures-of-0.7.md) | each timed run of 0.7.0, with its commit |
| [figures-of-0.5](figures-of-0.5.md) | each timed run of 0.5.0, with its commit |
| [figures-of-0.4](figures-of-0.4.md) | each timed run of 0.4.0, with its commit |
| [figures-of-0.3](figures-of-0.3.md) | each timed run of 0.3.0, with its commit |
| [figures-of-0.2](figures-of-0.2.md) | all that was measured for 0.2.0 |
