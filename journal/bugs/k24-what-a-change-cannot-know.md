# K24 to K26, open: what a change cannot know

All three were known when [carried state](../replaced-tests/carry.md) and [properties](../properties.md) were built. None passes in silence. No fix was tried for any of them, for the reasons below.

| Bug | What happens | Why it stays |
|---|---|---|
| K24 | A draft suggests the wrong source for some lock in 21% of random moves of locks. | Those edits also change what streams show. The same pair of texts can then mean that a lock has moved, or that it has stayed and is wired anew, and only the engineer knows which. No change is made until the row is confirmed. |
| K25 | The checks of carried state and of safe values look ten and six ticks ahead. | Any fixed number misses a breach one tick later, and the streams wait for those ticks at K. For all ticks and inputs it takes a prover, which gets its file. The checker raises an alarm for a breach that does happen. |
| K26 | An edited property with a memory of all its past may never be evaluated. | That memory follows from ticks that `--keep` or a prune may have dropped, and from variables that earlier models lacked. A guess could raise a false alarm. The change is refused unless a row names the property. |
