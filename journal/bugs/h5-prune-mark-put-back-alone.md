# H5: a prune mark that was put back alone still hid ticks

Found by the test that swaps every file in turn, after the first fix of H5. One recorder got only `volumes/pruned` from an abandoned history, which had been
pruned further. `export` then left out ticks that nobody had pruned, and exited 0.

That fix ties the mark to the store beside it, by deleting it whenever the store is replaced or leaves its history. Here the store was the true one.

The mark now also names its plan, and the era in which it was written. A store drops one of another plan, or of an era that it has not been through, and learns
the true one from its peers. A mark of 0.4.0 names neither, and is believed. It costs about 20 bytes.

Tests: `service/files/every_file.rs`, with one abandoned history of another plan and one of the same.
