# Which of a property's memories go on across a change?

0.5.0 paired them by a comparison of its own, beside the carry's proof. It broke three times in one way, by going by position: of constructors (K98), of memories (K99) and of calls (K100).

| Option | Verdict |
|---|---|
| Mend the three comparisons. | It would stay a second, weaker proof. Not tried. |
| Have every reader run the carry's proof on the two models. | A reader has no migration file, so it would miss renamed inputs and state that rows move. `client` may not depend on `flatten` either. Not tried. |
| Have the change run the proof once, and store the result. | Chosen. A checkpoint already has room for properties' memories, so no format changes. |

A memory that the change could not carry is stored with a fault of its own, `Fault::not_carried`, so that no reader pairs it again.
The old comparison stays for stored states that lack the memories. Those are new plans of the same model, where positions are right, and changes that 0.5.0 made, which keep their meaning. So a ghost that 0.5.0 lost or misplaced is not mended afterwards.

0.5.0 dropped a call's ghosts whenever its running state changed, which guarded against paths that pass to another call. That guard also let a row free a lock in a called node against its guarantee. It is gone: a called node's property now objects as the main node's does.

Memories are paired one by one, so an edited property keeps the ghosts that are not edited. That is as much of K26 as can be had from state. The value of a new ghost depends on the whole history, which `--keep` may have dropped. Its loss now needs a confirmed row.

The cost is that `change` reads both models once more with their properties, and refines one more partition, before the streams pause. During the pause it encodes the state a second time. The host that cross-checks the change now replays the old model's properties too. The first try left that out, and the two machines disagreed on every such change. None of this was timed.

## What stays open

- K24, wrong suggestions for moved locks: two texts do not say what an edit meant, which is why each row must be confirmed. No better guess was tried.
- K25, the look-ahead of ten ticks: any fixed number leaves a later failure, and the streams wait for it. Only a prover can close that, with the file that `change` writes.
