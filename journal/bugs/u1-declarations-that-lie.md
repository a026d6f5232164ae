# U1, N8, N6 and U6: declarations under which a sensor or a lamp could lie

## U1 and N8: a track with a safe value and no driver read as clear

An input that `--field` left out followed `set`, and began as false. Its feeder was alive, so its safe value never stood in.

| Option | What goes wrong |
|---|---|
| Begin such an input at its safe value | The signal stays red with no word of why, and runs that meant `set` would begin differently. |
| Refuse every safe value of an input with no driver | A key that follows `set` has a use for one, while its feeder is down. |
| Refuse only if some other input is in `--field` | Forgetting `--field` altogether is the same mistake. |
| Refuse unless `--no-field` names the input | Chosen. The run keeps that declaration. |

Runs on a file or on random inputs are not refused, since no input of theirs pretends to be a track. Nor is a `plan` with no `--field` at all.

## N6: a renamed input took a dropped sensor's readings

Drivers know signals by name, and outlive a change. Constructors already had this guard, in two loops, which are now one that looks both ways. Inputs have it now, and so do lamps,
where the same rename would have shown one signal's aspect on another's head.

## U6: a resume ignored `--standby`, and a shorter `--safe` took away lamps' Red

Each gave only a message. Both are refused now. A safe value can still be dropped, with `--no-safe`.

Tests: `crates/lockstep/tests/field/declarations.rs`.
