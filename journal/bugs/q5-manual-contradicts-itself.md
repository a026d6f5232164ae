# Q5: the manual contradicted itself in 19 places

Known before, as K39, and listed as X1 to X19 by model-run outside testing of 0.4.0. Most were sentences that had been added after a failing run, beside an older promise.

| Places | What was done |
|---|---|
| X3 to X5, X7, X10, X19 | The bug behind the weaker sentence was fixed or narrowed. See D3, D9, H13, H24 and W3. |
| X1, X9, X11 to X13 | One target stands for each figure, and is marked as met or missed. |
| X2, X18 | The claims are now of covered faults, and say which of those `chaos` leaves to other tests. |
| X6, X14 to X17 | The wording was corrected. |
| X8 | A train is still missed if its only witness loses power at once. The README lists that. |

A placeholder and a dead link in the journal were mended too. No test can judge wording; `tests/manual.rs` runs the guides and follows the manual's links.

## A later reading

Model-run outside testing read the manual again, and followed its guides. Most of the 19 were gone. X8 stands: trains are promised through every covered fault, and the README lists those that are still lost.
The promises now link to that list. X2, X3 and X6 stood in part, and X2 and X6 were reworded. X3's repairs by hand follow restores beyond the covered ones.

It also found steps that the guides left out, which they now have: the runbook's upgrade named no versions and dropped `--keep`; a `change` undoes `switch --away`; one host's prune hides the whole zone's outputs;
and a host that is left on 0.4.0 stops its zone. Two messages of `change` still mislead: it speaks of a deployment file when a local run has been stopped, and warns that streams will be slowed just before it gives up on a stalled one.
