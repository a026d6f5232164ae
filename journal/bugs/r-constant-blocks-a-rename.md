# A constant in a trunk kept its reader from renaming a link first

Found by the first rename that `scripts/check-areas` made. It was a regression from K90's fix.

- **How it showed.** `change` of the reader's area exited 2 with "no wire joins", for files that `bundle` accepts. The guide itself advises a constant link beside the others.
- **Cause.** A reader's change takes any new row as a new trunk, and checked that as if the outputs' plan did not hold it together. A constant would run away from the others in such a trunk.
- **Fix.** A trunk is unheld only if the outputs' running plan gives its links different readers. A link that this plan lacks is down until that area changes, and is held from then on.
- **Test.** `the_reader_may_be_the_first_to_rename_a_link_whose_trunk_has_a_constant`.
