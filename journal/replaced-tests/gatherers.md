# Two counts in the tests of gatherers

Both said that a test had met its case, and had been loosened with no reason given.

| Count | What was found | Now |
|---|---|---|
| Some of 3,000 tangles get copied logic | None does, since no tangle has the shape that is copied. | The tangles keep their 3,000 seeds. Another 500 seeds draw rings with lamps, which get the same checks, and over 100 of those must have copied logic. |
| Over 20 stages of 60 junctions take a hub's sensor straight from it | There are exactly 20. | That railway must have at least 20, and one of 80 controllers over 20. Both get the check that the test is for. |
