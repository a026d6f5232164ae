# Reading CSV as people save it, without guessing

## Problem
Inputs and placements come from spreadsheets. A misread input is latched for good, and the run then gives a
"right" answer to the wrong question. So a file must read like a clean one, or be refused with its line.

## The separator comes from the header
Every file has a known cell in its header: `tick`, or `signal` and `controller`. The reader tries each line
with each of three separators until those cells appear. That finds the header under a title and the separator
in one step, with no statistics, and it never reads ahead. Text is decoded by one library call, which follows
a byte-order mark.

## `csv-core`, not `csv`
Errors must name the row that the user sees. The `csv` crate's own positions, on files with two data rows:

| File | True lines | Reported |
|---|---|---|
| two blank lines between the rows | 2, 5 | 2, 3 |
| CRLF | 2, 3 | 1, 2 |
| CR | 2, 3 | 1, 1 |

It also accepts a quote that never closes, and puts the rest of the file in that cell. In a column of notes,
that would shorten a run with no message. So the reader counts lines itself and feeds them to `csv-core`, the
same parser one level down. That also lets it bound the length of a row.

## A silent misread that the first version had
The first rule for reals in a file with semicolons was: either decimal mark, but only one in a file. It looked
enough, since `1.234,5` has both. Of 69 resaved variants of a mixed sample, none was misread. Then a sample
whose reals were all whole numbers was tried, and `2.000` came out as 2.0: thousands points, and no comma
anywhere to give them away.

Now such a value is refused unless an earlier one, like `1.5`, has shown that the point is decimal. Waiting
for the end of the file would refuse fewer honest files, but `reference` would already have printed rows from
a guess. The price is that a file with semicolons whose first real is `1.125` must write it `1.1250`.

A decimal comma is taken at its word in a file with semicolons, because that is why a spreadsheet uses them.
A point is taken at its word in a file with commas or tabs.

## Refusals that were kept
- `1E+15` as an integer: a spreadsheet that shows an exponent has usually dropped digits.
- `East` and `east` as controllers. Merging them guesses; keeping them apart adds a controller by a typo.
- Columns that the model lacks are *not* refused. A misspelt input still fails, as a missing column.

## Streaming
`reference` on a file with six inputs, peak resident memory:

| Ticks | File | Memory |
|---|---|---|
| 1,000 | 33 kB | 4,388 kB |
| 1,000,000 | 39 MB | 4,436 kB |
| 10,000,000 | 414 MB | 4,416 kB |

The million took 0.74 s on a loaded machine.
