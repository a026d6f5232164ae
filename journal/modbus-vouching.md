# Vouching for each unit

## Problem

Four bugs ([K45](bugs/k45-held-output-feeds-watchdog.md) to [K48](bugs/k48-new-leader-feeds-watchdog.md)) left a Green lit because some gateway fed a watchdog with no word of that lamp. The watchdog is a unit's, and the word was a device's.

## Options

Those that are not marked as built were only argued.

| Option | Verdict |
|---|---|
| Withhold the whole device's word while one unit is lost | One dead unit would blink the sound ones for good. |
| A driver for each unit | A controller has 16 seats, and a repeater on a dead unit would still silence its stream everywhere. |
| A larger status cell | Stored plans have its size. |
| One bit for each unit number | Unit 1 of every device would share a bit. |
| Three of 14 bits, by a hash of a controller's rows on the unit | Built, and replaced, since eight dead units set nearly every bit. The count of lamps with no driver gave up two bytes, and now ends at 2,097,151. |
| Let a doubt lapse once the unit has been out of reach for longer than any value lasts | Argued. Sound lamps would still blink just after the panels die. |
| Two of those 14 bits, by the unit's number among the controller's units | Built. Each driver tells its controller how many units it has, and the controller orders the drivers by their wiring. |

Both hosts get the same numbers if their wiring is alike, which a heartbeat needs anyway. The count of units follows from the wiring alone, and not from the plan, or one host could shift the numbers and so hide a doubt.
The first 13 marks each have a bit of their own. Beyond that, marks that overlap can only put a sound lamp out.

## What went wrong on the way

The new moments of vouching made an old simulation fail. Two rescues lay exactly half a wait apart, so neither took the other along, and they called for each other for ever. A rescue now takes along what is a third of the way.

## What is left

A host does not know which host is a controller's other one. So two different pairs on one unit still pass, as does any writer that is in no map of this host.
