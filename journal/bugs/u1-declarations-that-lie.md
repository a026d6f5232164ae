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

A second round of testing found two ways past that refusal.

**A prefix.** `--no-field 't*' --field t1` is the way to take some tracks out of the field, and the prefix was stored. A later model's `t3` then read as clear and gave a Green, with no option and no
message. The declaration is now stored as the names that it covered.

**Bundles that are already deployed.** `host` never passes the refusal, which is in `run`, `bundle` and `change`.

| Option | What goes wrong |
|---|---|
| `host` refuses to start | `change` needs running hosts, so the remedy would be a restore, and one track would stop the whole railway. |
| Treat the input as a field input | The controller's ports change their shape, and an input with no driver makes standbys take over. |
| The safe value stands in until the first `set` | A track that someone once set by hand stays clear for good. |
| The safe value stands in until a `change` declares the input | Chosen. A key that really follows `set` is held at its safe value too. `host` and `set` name the remedy. |

## N6: a renamed input took a dropped sensor's readings

Drivers know signals by name, and outlive a change. Constructors already had this guard, in two loops, which are now one that looks both ways. Inputs have it now, and so do lamps,
where the same rename would have shown one signal's aspect on another's head.

## U6: a resume ignored `--standby`, and a shorter `--safe` took away lamps' Red

Each gave only a message. Both are refused now. A safe value can still be dropped, with `--no-safe`.

Tests: `crates/lockstep/tests/field/declarations.rs`.
