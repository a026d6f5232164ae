# H4: a missing or old `opening.bin` spoiled all three disks, or drove lamps while nothing was saved

Found by model-run outside testing of 0.4.0. This is also the account of H2, of the backup without a past in H8, and of the flipped
bit in W1.

## How it showed

- A copy of a `bundle --from` bundle lacked `opening.bin`. Its controller began at tick 0 with unfilled state. On a recorder's host, the
  recorder sealed a volume in which every column ended at tick 0, and both peers adopted it.
- A fresh bundle was copied over an installed one, whose `opening.bin` stayed. Lamps were driven, and nothing was ever saved.

`status` said healthy each time.

## Cause

No file named its plan, and two of them were optional. Any share was paired with any opening, or with none, and any manifest with any past.

## Fix

`settings.json` now lists the checksum of each binary file beside it, and has a checksum of its own (`deploy::inventory`). A file
that is missing, is another, or is there although the plan has none is refused by name. The list is made in the one place through which
every new plan passes, just before `next/` is renamed, and at the end of `run`'s first start, `bundle` and `replace`.

A host does better than refuse if the file is one that a change brought into its data. It starts on its bundle's plan, as after a wipe,
hears of the change, and fetches the files. Its recorders refuse their newer stores meanwhile, so nothing is saved under the old plan.

`network.json` repeats a count from the settings, and is written after them. So settings that are put back alone, from an earlier
start or from 0.4.0, are refused too, and a crash between the two writes is harmless.

A directory of 0.4.0 has no list. It is checked as far as its files name each other: the past's last model and plans against the model,
the manifest and the opening, and a program with carried state against the opening. It then gets its list when it is run.

## What was considered, and dropped

- **A list in a file of its own.** A copy that is cut short may lack the list too, and would pass for one of 0.4.0. Every directory
  already needs its settings.
- **The plan's identity in each file.** It does not tell two states of one backup apart, and the stored structs cannot gain fields.
- **A checksum over the parsed JSON.** Floats need not survive a round trip through the parser. It is over the text.
- **Checking every file at every open.** A lost `atlas.bin` would then have kept `backup` from a sound history. Each is checked by what reads it.
- **No checksum in `network.json`,** since damage there gives no wrong value. But a flipped key was refused without the file's name, so it has one.

## What an outside check found in this fix

| Find | Cause | Mended by |
|---|---|---|
| After a change, the settings of the start before passed when put back, and a sensor left the field. | The count went on from the network's, which a switch leaves one behind. | It goes on from the settings' own. |
| A flipped bit in a bundle's `client/model.bin` kept the host out, and after a power cut its zone. | The host checked files that only its checker reads. | The checker checks them, and that they are of its host's plan. |
| A host whose `disk.json` had been made anew after a change could not fetch its plan again. | The record named the changed plan, which the bundle does not know. | It names the bundle's. |
| A deployment of one host discarded a damaged plan, and never fetched it again. | It waited to hear of the change from a neighbour. | It goes by its opening, if that is the listed one, and finds the files on its own disks. |
| Giving a shared reader's bundle its inventory locked the other users out. | The new files are private. | A shared directory stays as it is. |

Each has a test, the last in `upgrade/same_plan.rs`.

## Cost

A switch of plans makes one more durable write, or two on a host of the first zone, and reads its files once more. That was not measured.
`settings.json` can no longer be edited by hand, which the manual never offered.

## What is left

In a bundle of 0.4.0 that has never been run by this version, or is read-only, a missing opening is not noticed on a host that has
neither a recorder of the first zone nor a controller with carried state. Nothing in such a bundle says that there was one.

## Tests

`service/files/strays.rs` deletes and damages each file of a run, a backup, a bundle, a host's data and a client bundle, and swaps in older ones and
those of an abandoned history. `service/files/every_file.rs` does the same to every file there, the recorders' too, in histories with
changes, floors and prunes, and then reads and resumes. It found the `network.json` above and [a prune mark](h5-prune-mark-put-back-alone.md). `upgrade/same_plan.rs` goes on with what 0.4.0 wrote.
