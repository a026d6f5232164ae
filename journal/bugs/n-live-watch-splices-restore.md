# N: a running `watch` went on into a restored history

Found by model-run outside testing during the fixes. All hosts lost power, the railway was restored from a backup, and the new client bundle was
copied over the old one. The waiting watch joined the two histories without a word.

It took any new `past.bin` for a change of plan. It now checks that the chapters of the plans that it knows reach as far as each stream that it
has printed, and otherwise exits 1 with "saved ticks have been lost". There is no cost. `tests/cluster/cursors.rs` shows it.
