# How one area learns the ages of its links

## The problem

A Modbus gateway accepts a watchdog by its lamp's planned age. That counts the links before the lamp, whose ages another area's plan decides, and areas change one at a time.
Outside testing found a planned age too low in five ways: a trunk's wait, an added link, a link that had grown longer, a reader that was changed first, and a neighbour's plan of 0.5.0. Each let a dead gateway's Green outlast the limit, by 6 to 140 ms.
The last four have one cause. The reader copied a figure that someone had stored earlier, and nothing looked at the reader when that figure rose.

## The decision

One rule is checked whenever one area gets a plan: no link is later than its reader has planned (`crates/lockstep/src/links/neighbours.rs`).

1. The command plans each other area again from its stored model, placement and arrangement, as a repair does. With the new plan, that gives each link's age just after this change.
2. If that makes any reader's link too late, anywhere in the railway, the plan is refused. A reader that was short already, and gets no worse, is only named in a warning. Otherwise two plans of 0.5.0 would bar each other.
3. It also plans each other area from the given files, with no link younger than in step 1. The area stores those ages, so a reader can go first.

## Options

| Option | Why not |
|---|---|
| Take the greater of the source's stored figure and its plan from the files | It was worked through on paper. A stored figure mixes what runs with what its area expects, so on a ring of three areas each change waits for another. And it misses a link that passes through a neighbour. |
| Only the gateway's rule that [a late lamp falls](modbus-real-ages.md) | It was built at the same time, and keeps the limit with no plan. But a link that is planned too young would then stop trains, and a rescue with split leads still goes by the plan. |
| The source's change also changes its readers | It would pause areas that the operator has not named, and need them to be up. |
| An option that gives an area new ages and keeps its plan | It would spare the steps for two areas that both become later. It is a new feature, and two ways exist without it. |
| No tolerance | Any new plan moves ages by a few milliseconds, so nearly every edit would need its neighbours changed first. |

The tolerance is 60 ms against the reader's stored figure, so it does not add up over changes. We began with 40 ms. That refused the edit of two existing tests, which puts one link before an output (138 to 189 ms).
A planned age has such room in calm running: outside testing saw a lamp that was planned at 154 ms arrive 35 ms old. That is one measurement, and no proof: a lamp two hops from its sensor was later seen near its planned age after a few restarts. The gateway's rule covers the rest.

## Cost

`bundle --area` of the generated line of 640 controllers in 16 areas took 2.1 s where it took 0.5, on twelve busy cores. It gave the same ages. A change does the same work before it pauses anything.
At first, ages that were only foreseen could get a change refused. Outside testing showed that with a neighbour that ran with `--triggers-per-tick 4`: its link of 260 ms was refused as 420. The area now keeps the present ages in that case, and warns.
A smaller difference still raises its planned ages, and a running gateway may refuse those. To plan an unedited neighbour with its own options would leave a reader no way to go first when only the options change.
