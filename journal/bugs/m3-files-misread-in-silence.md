# M3: a safe value, a range of controllers and a moved part were misread in silence

Found by model-run outside testing of 0.4.0.

| Showed as | Cause | Fix |
|---|---|---|
| `axle_speed;12,5` above the header was dropped, and another safe value latched. | A line of the title counted as a row only if its raw cell parsed. | Any line there that names a signal and has a value is refused. |
| `box1_east..box3_east` took `box20_east` too. | Only digits at the end of a name were a number. | Ranges sort by every run of digits. Controllers keep their numbers, which stored placements use. |
| A resume went on when `track[1]` was moved in place of `track[0]`. | Blocks of parts are numbered by their whole and their controller, and only blocks were compared. | A run stores the controller of each named part. For one of 0.4.0, the controllers of inputs and streams are compared. |

Looking for the first mistake elsewhere found it twice. A placement's row for a part, and any row of a carry file, were dropped above the header too.
Both are now refused. Our first rule for the placement looked for the same variable below the header, and missed a block that is placed by another of its variables. The carry file's rule is blunt: any title of two single words is taken for a row.

A digest of every signal's controller would have been stricter than the list of parts, but it would tie stored runs to the flattener's numbering.

Tests: `crates/lockstep/tests/meanings.rs`, and the one in `provision/src/deployment/ranges.rs`.
