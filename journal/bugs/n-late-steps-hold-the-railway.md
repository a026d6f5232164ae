# New: controllers were held for a change that had been given up

All three were seen by reading, while the coordinator became a state machine. The simulator shows each when its rule is taken out. None was reproduced on real processes.

| How it shows | Cause | Fix | Rule |
|---|---|---|---|
| The streams stand for 5 s after `change` has said that the old plan goes on. | A renewal of the hold arrives after the release. A late release could also end the next attempt's leases. | Steps have round numbers, and a host ignores an earlier round. | `Rounds` |
| The same. | A host that had failed a step was sent the hold, but not the release. | Every host is sent the release. | `ReleaseAll` |
| A host's controllers run past the limit, and the attempt fails. | A renewal came within half a second after the hold had lapsed. The controllers had stopped looking, and got no signal. | Such a renewal counts as a new hold. | `ShowAgain` |
