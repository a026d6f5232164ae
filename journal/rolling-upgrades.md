# Rolling upgrades

## Problem

A security fix needed all hosts stopped together. Nothing said which builds could run side by side, so none could.

## Options

| Question | Options | Choice |
|---|---|---|
| Who brings the binary? | The command ships it, or the operator installs it. | The operator. A request that carries code would make every client bundle a way to run code on every host. |
| How does a host restart? | It exits for a service manager, or it replaces its own process. | It replaces its process, which needs no service manager. From its `stop` event to its `start` took 56 to 92 ms. |
| Where is the upgrade's progress? | In a file, or nowhere. | Nowhere. A host is pending while its running and installed builds differ, so going on and going back need no code. |

## The test of the protocol number

| Design | Verdict |
|---|---|
| A record of the last release only, with free changes once the number is higher | It was built first. Its record was empty until the next release, so no edit could fail it. |
| A digest of each whole function that touches a cell | It was built too. Any edit to a controller's logic would ask for a new number, and so for a stop of the railway. |
| Golden bytes of a sample of each message | Not built. A new variant or flag that no sample has would pass. |
| A digest of the types, and of only the statements that code bytes, with variables numbered | Chosen. It takes 0.6 s, and needs no other crate of the workspace to be built. |

It errs on the safe side: a coding statement that is rewritten to the same effect counts as a change, and `--keep-number` is the answer.

## Trials

A `line` of 12 controllers ran on four hosts in three domains, with a `lockstep field` on each and the default limit of 500 ms. The machine had 32 cores and a load of 70 to 110. Each row is one trial.

| Trial | Safe values written to lamps | Longest gap at a lamp, ms |
|---|---|---|
| Calm | 0 | 75 |
| An upgrade, with the drivers restarted, in 24 s | 0 | 97 |
| Going back, after a halt | 0 | 136 |
| A host is killed as it restarts, and started again | 0 | 109 |
| The command is killed in a hand-over, and given again | 0 | 103 |
| Another domain's machine is frozen; the upgrade halts | 0, and 4 by its own driver when it thaws | 146 |
| The new binary exits at once; the upgrade halts after one domain | 0 | 75 |
| Another domain's host is killed 1.2 s after a restart, and its driver lives on | 6, by that driver | 127 |
| Another domain's machine is killed 50 ms into a restart | 23 | 1,486 |
| `--stop` | 9 | 527 |

A driver that outlives its host, or thaws, writes the safe value once in any takeover. The kill during a restart took two of a zone's three recorders away together, which no order of steps can prevent.
But [the stall can last as long as the second fault](bugs/n-fault-during-an-upgrade.md).

## Edits that the protocol's test missed

The first version was tried only on a sample of source. Then 21 edits were made to the real sources, one at a time, chosen where it looked weak. It missed 15.

| Missed | Edits |
|---|---|
| The types that `change` sends for a cross-check, whose crates it did not read | 4 |
| Constants that lay out a cell or a datagram, which no coding statement names | 6 |
| A route's own types, such as `Json<bool>` | 3 |
| A header's name, and the format of a pass | 2 |

It also compared sets of digests without names, so two constants could swap their values. It now notices all of these. It still goes by lists of files and of words, so a new way to code bytes must be added there.
