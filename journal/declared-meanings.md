# What a link means, and what a backlog is, are declared

## The problem

Three of the manual's last wrong answers came from a guess. `change` guessed whether an edit gave a link another meaning. A restore took any lead of an input for lawful. A plan of 0.5.0 took the first machines that it heard for its neighbour.

## A link's meaning

The guess was [two rules and a trial](bugs/k121-traded-names-cross-links.md) of 24 runs of 24 ticks. It missed an inversion that began at tick 1,000, and added 3 to 4 s to a change of 640 controllers.

| Option | Verdict |
|---|---|
| A longer trial | Argued. Any length misses a later edit. |
| Hash the output's equations into the link | Argued. Every edit of a shared node would drop every link, and the reader's area does not run those equations. |
| Ask unless the carry's proof shows the output unchanged | Argued. It asks less often, but runs only in the output's area, and the reader may be the first to change. |
| A version in the link's hash, and a question whenever the output's equations differ | Built. The comparison walks both graphs in step, so it has no limit of `pre`s. It also asks about an edit that only rewords an equation. |

The two files that went had 323 lines, and what replaces them about 170. The time of a change at full size has not been measured again.

Three cases shaped the rule, and our first sketch got each wrong.

- **A relaying area.** `passed = passing` stays as it is while `occupied` is inverted. So an input counts as edited if its link's version is raised, and a reader looks upstream through all links that will be up.
- **Skipping the question if the reader already has the new text.** A relaying area takes that text unasked, since its own equations stay, and its reader would then be misled. So the output's area always asks, unless the link is new to it.
- **A rescue.** An area that is moved off dead hosts, with files that differ only elsewhere, must not be held up. Nothing is asked if all its own outputs stay.

While adding the version we found that a host's prospect offered the next plan's links with the present plan's values, if an output of that name was there already. It no longer does. We found that by reading. [An outside check](outside-check-of-declarations.md) added its test, and found that a lowered version and a restore got past the question.

What is left is a wrong confirmation, and a meaning that changes with no edit.

## A restore's backlog

A backlog and the lead of a long path [leave the same backup](bugs/t-held-up-backup-has-a-backlog.md), so a restore refuses both until it is given `--backlog cut` or `--backlog replay`.

| Question | Choice |
|---|---|
| From how many ticks | Over 50. A sound backup may have 25 ticks more of an input than was confirmed, and that input already leads its streams, so 25 would refuse ordinary backups. |
| Which inputs | Those of drivers and links, and random ones. A file gives the same values again, and to cut an input that is `set` would only lose commands. |
| What a cut takes | Every column of that region in the new plan, at its shortest column. Other regions keep all their ticks. |
| A stopped run's logs | Not asked. They go on as a resume does. |

A replayed reading has no age, so its lamps stay safe. That is by reading `engine/sensor.rs`; the Greens of the first report were probably those of the saved stream.

## Data of 0.5.0

A linker now believes an unsigned area only if its own plan names that area's authority. That deletes the hearsay, the rival, and the linker that a host with no link ran only to vouch for its area. The cost is that such links are down until each area has had one `change`.

We did not make `upgrade` run `verify`. It may take hours on a long history, needs the inputs that `--keep` drops, and can mend nothing that it finds. It is an upgrade step.
