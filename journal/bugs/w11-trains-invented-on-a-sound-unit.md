# W11: trains were invented on a Modbus unit that answered every request

Found by model-run outside testing of 0.4.0.

## A dead neighbour

With one unit off at the start, another's clear track was latched as occupied once a second, for ever. The first wait for the dead unit was 250 ms, and was counted as
the time of an answer. So the next probe got twice that, and was counted again.

Now a time-out is no answer. A probe gets 50 ms at most, and only one silent unit is asked in a cycle. One wait still counts: that for a unit which has been answering,
if a lamp's deadline cut it short. Without that, a device that had become slow would be cut short for ever, and never seen to be slow.

The first fix shared one probe a second among all silent units. Model-run outside testing of it showed that after a blip, 15 sound units then waited for 15 s. Each now has its own second.

The same testing found that one lost answer could now invent a train, which it had not before. The unit waited a cycle for its turn, behind any dead ones, and another because
its first answer was not believed. Now a unit that has missed only once gets the turn in that very cycle, and a doubted read is repeated on the spot. Next come units whose lamps
still have time, and only then the dead ones.

## Many at once

Units that fell silent in the same moment still cost 30 ms each, since nothing tells them from the sound ones before they are asked. Seven or more invented a train.

Each new silence now halves the wait for the rest of that cycle, down to one and a half times [that request's own recent answers](n-haste-blinds-a-sound-unit.md). We had turned a shorter wait down, since it takes a sound unit for silent at a hiccup. But such a
unit's answer is still recognised when it comes, and raises its time. One time for the whole device would starve a slow unit beside one that often misses.

At first the halving began anew in each cycle, so a blip that came in mid-cycle was paid for twice. The test failed once in six runs on a busy machine, and a script then showed a gap of 266 ms from that
and one hiccup. Three or more silences that last now count in the next cycle too, which cut the gap of such a blip from about 175 ms to 115. With two, a lossy unit and a slow one kept each other silent. A machine that is busy enough can still stretch the waits past a lease.

A blip now silences all units in place of three or four, so turns go on within a cycle for as long as they are answered. The timer counts in milliseconds, so a device with over 32 units is refused.

Reading the sound units again after each new silence helps only those that come early in the order. No wait helps if a serial gateway keeps its line for a dead unit: the sound one then cannot be read, and its substitute is a true break
in the watch.

## A dropped input

A `change` dropped an input, whose register then read a value with no code. The gateway still decoded it, and refused the unit's whole scan. `lockstep field` and
`Driver::write` checked it against its old type too.

Now the gateway does not even ask for it, since an unplugged module may refuse its address, and the others ignore its value. If a later change brings the input back,
its reading from before is not used.

## Cost

A device that drops requests while it is busy may lose more scans to a hiccup of 30 to 80 ms. A dropped input in the middle of a request parts that into two, until it is taken out of the map.

## Tests

`a_unit_that_is_off_from_the_start_costs_the_others_no_connection` and `an_input_that_a_change_has_dropped_may_read_anything_or_nothing` in
`crates/lockstep/tests/field/modbus/units.rs`, and `silences.rs` beside it. There, the test of one lost answer passed on any of ten tries. It now loses only answers that are provably
a unit's first miss, and judges ten, each of which must hold.

The test of many silent units failed whenever the machine stalled, which is a true break in the watch. We tried allowing trains in proportion to stalls that a second device measured. Outside reading judged that weaker, so the test allows none, and [does not count a round that a stall has spoilt](n-slow-answer-lengthens-waits.md).
It also counted substituted ticks as time for the gateway to start, and now waits until every unit has been read.
The sum of the waits has a test with no clock, in `crates/host/modbus/src/units.rs`.
