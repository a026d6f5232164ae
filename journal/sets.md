# Latching each `set` once, with a feeder that remembers nothing

## Problem

A `set` must be latched for at least one tick, in order, and never twice. The feeder may crash and
has no disk, and any old sample of its cell may arrive again. This is the sequence-number trap once
more, and here the tick index cannot be the number, because the tick is not known until the latch.

## Options

These were settled by argument and by the simulator. Speed did not decide, so only the last was built.

| Option | What goes wrong |
|---|---|
| The feeder numbers requests from the controller's last | A new boot gives number n + 1 to another value while the old boot's n + 1 is still in flight. The controller latches the old value, and the new client is told that its own was accepted. |
| A random id, latched if it differs from the last | An old sample of an earlier request differs too, and is latched again. |
| Both: number n + 1 with a random id, one request at a time | Chosen. The number stops old samples, and the id says who got the number. |

The controller acknowledges only a committed request, so its number never goes back.

## What failed

The first version offered a request again whenever the acknowledged id was not its own. With two boots
alive, a request could be latched as n + 1, and n + 2 be acknowledged before its feeder looked. The
simulator showed it latched twice within its first 3,000 seeds. Now a feeder that finds its number
overtaken reports the outcome as unknown.

## Cost

One request at a time for each input means a commit and two trips through the medium between
requests. Different inputs do not wait for each other.
