# W3: a Green stayed on under a saved Red after a handover, or while no instance led

The causes were known (K11, K12), and model-run outside testing of 0.4.0 showed them on real processes, with a third.

## After a handover

The old host's driver leaves a lamp on hearing that the new host has written it. That word was one bit for each stream, set by any driver. So it was also set by:

- the driver of a repeater, while the new host could not reach the head;
- a `lockstep field` that only printed;
- the write of stream 0, for stream 64.

All three take a stream for a lamp. Now each driver's pulse says which streams it follows, which it has written in this epoch, and a digest of where its lamps are. A bit is
set once *every* driver of its streams has written them. The note also carries the sum of the digests, and the old host believes the bits only if its own sum is the same.
Otherwise it writes the safe value once, as if it had not heard. The cells that reported writes are gone. A `lockstep field` that prints to a terminal or a file shows no pulse.

| Weighed | Why not |
|---|---|
| Wait for every device within one gateway | It misses a second gateway, a listener, and a map that lacks the head. |
| Tell a listener by its stdin | A lamp program with no sensors has `/dev/null` there too, and a listener may print into a pipe. |
| A bit for each lamp | A status has a fixed size, which stored plans keep. The digest's 42 bits are what the epoch's number could spare. |

## With no leader

A driver that started beside an instance that did not lead left the lamp to the other host, even if that did not lead either. A Green from a killed gateway then stayed on
beside a running one. Now a new driver leaves a lamp only on word that the other host has written that very lamp, in a later epoch than its own instance's last. If none comes
within the age limit, it writes the safe value once.

At first it was content with a write of the *stream*, to spare a blink when a host's drivers start one by one. Model-run outside testing of that fix showed a repeater, which
only the killed gateway had, staying Green.

## Programs

The first fix took any two programs that followed one stream through pipes, one on each host, for drivers of one lamp. If one only listened, the other's Green stayed on. We had held that this could
not be fixed, since nothing tells that deployment from the one whose lamp must not blink. But that only means that it must be said, and that the default must be the blink.

So a program has no part in a handover unless it names its lamps, with `--lamps` or `Driver::wire`, and both hosts must give the same name. A listener adds nothing to the digest, which no longer
needs a half for programs. Unlike wirings have the same one once in 2^42.

Reading found one more of the kind: a line counted as written once it was in the pipe, so a lamp was left to a program that hung. It now counts once the pipe is empty. A program that reads its
lines and does not write them is like a driver that has died, and leaves the lamp to its own time-out.

Looking in `/proc` for the reader of the pipe is defeated by a `tee`, or a shell that is still starting. An acknowledgement on stdin would have to come from the program at the pipeline's other end.

## No default

The blink was then what every user got who had not read about `--lamps`. Three deployments look alike from an unnamed program: the other host's drives the same lamp, a lamp of its own, or none. Silence at a handover is right
only in the first, and the safe value only in the others.

| Weighed | Why not |
|---|---|
| Name a lamp after its stream by default | It brings back the Green that stays on, for deployments that follow the manual. |
| Compare the readers' command lines | The same program may drive a panel on each host. |
| Warn | The lamps still blink. |

So such a program is refused at its start, until it says `--lamps NAME` or `--no-lamps`. A listener then also stops counting as a driver, where it could hide the death of the real one. Some runtimes give a child a socket
in place of a pipe, so `--lamps` takes a Unix socket too, whose send queue tells what is unread.

## Cost

Lamps blink once at a handover if the hosts' drivers differ, if they reach a device by different names, or if a controller has over 16 devices. A lamp blinks once when a
driver starts over 0.7 s before its host's controllers, or its other drivers. The note's format has changed, but not its largest size.

## Tests

`crates/lockstep/tests/field/modbus/handovers.rs`; `a_green_is_not_left_to_a_program_of_other_lamps` and the next five in `field/standby.rs`; and in the simulator `a_green_is_not_left_to_a_leader_whose_driver_has_another_lamp_for_the_stream` and
`a_new_driver_that_knows_of_no_leader_writes_red_once`.
