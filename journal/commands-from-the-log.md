# `events` takes commands from the log

## The problem

A command's event came from its client's report. Outside tests found it missing after a retirement, a SIGTERM, a lost disk or a dead client,
doubled in 13 of 33 runs, and false after a restore. Each earlier fix had added one more way to report.

## Options

| Option | Outcome |
|---|---|
| The feeder waits until its supervisor has synced a note, before it passes a command on. | Not built. A paused supervisor or a slow disk would refuse commands, and a lost disk would still lose the note. |
| Reports carry their number, and the reader looks up only the missing numbers. | Not built. It reads fewer volumes, but the notes of earlier releases have no number. |
| The reader walks back through the volumes that have commands. | Chosen. Each index has the count of all commands so far, so a search skips the others. No stored format changes. |

## When the log cannot be read

`events` is wanted most while recorders are down, and failing whenever they are would hide that the list is whole. Every command passes a feeder, which tells its
supervisor. So the notes lack one only if a host crashed, stood still, or says that it never learnt an outcome. Only then does an unread log make `events` exit 1.
A feeder that is killed between passing a command on and telling of it, and whose client then dies too, is not covered while the recorders are down.

## What the log does not have

It has no operator, and does not tell a pulse from a `set`. The next tick's value does, unless another command or a safe value has that tick, or the next volume has it.
