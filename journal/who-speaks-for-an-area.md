# Who speaks for an area

Three bugs had one cause: a linker believed anyone who had the railway's key. That was [another area](bugs/k122-link-follows-a-name-to-another-area.md), [an abandoned deployment](bugs/k123-abandoned-area-feeds-links.md)
or [a stolen host](bugs/k21-one-key-for-all-links.md). [The protocol](../docs/internals/links.md#who-is-believed) has the result. The options were argued, and only the chosen ones were built.

Three things had to stay true. An area is restored, and a host replaced, with no other area up. A railway of 0.5.0 runs on with only a new binary. And a thief cannot shut a sound host out.

| Question | Option | Verdict |
|---|---|---|
| Who says which deployment is an area? | The reader's plan alone | Each restore would leave the links down until all neighbours are changed. |
| | The area's last authority signs the next | A restore is for when that authority may be lost. |
| | A number under the common key | Every host of 0.5.0 has that key, so a thief could claim the highest number for good. |
| | **A root key in `links.json`** | Chosen. A restore needs that file in any case. |
| What orders incarnations? | A count | An old copy of `bundles` would give a number twice. |
| | **The date, and at least the last number plus one** | Chosen. It fails only with an old copy and a wrong clock together. |
| How is a cell proved? | The media's Noise sessions | They are tied to one plan and its directory of keys. |
| | A signature on each | That is a signature for each host and tick. |
| | **A fixed key for each pair of linkers** | Chosen. A recorded cell is harmless, so no session is needed. There is no forward secrecy. |
| How does another area learn of a replacement? | On a host's word | A thief could shut the sound hosts out. |
| | **By the authority's signed record** | Chosen. Replacements had one, and retirements now do. |

## Wrong guesses

We took a retirement to be for good, and added each to the last. But the manual lets a change be undone by putting all hosts back, and the neighbours then shut a sound host out for ever. Each change now signs a numbered list, which replaces the last.

We meant to put the signed card into the drivers' catalogue. The supervisor makes that file twice and compares the two, against bad memory, and ECDSA signatures differ each time. The host's keys now go to the linker
by a pipe, and it signs its card itself. The railway's key has left the catalogue with them.

## Cost

By counting, each datagram has about 63 more bytes and a second encryption. A linker that starts needs up to three more round trips for its first values. Each linker sends one peer its notices each second, which is about 800 bytes for each linked area.
