# A replacement ran on the old key

Found by model-run outside testing of 0.5.0.

- **How it showed.** After `replace` and then a `change`, the new bundle was started on the host's data. It ran as the old generation, which was never revoked.
- **Cause.** A plan in the data was read with the keys and the address that were stored beside it.
- **Fix.** The later machine's keys and address count, of the bundle's and the data's.
- **Test.** `a_replacement_has_its_own_keys_on_data_that_has_taken_a_later_plan`.
