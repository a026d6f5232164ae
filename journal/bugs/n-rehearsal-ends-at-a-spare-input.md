# New: a rehearsal ended at the last reading of a spare input

Found by model-run outside testing. 0.4.0 has it too.

- **How it showed.** A field input that no stream needs had lost its driver. `change --rehearse` ran the ticks before that, and said that no stream would have differed. `backup` printed that tick as every stream's.
- **Cause.** Both took the least end of all columns.
- **Fix.** They leave out an input that is over 25 ticks behind every stream. It is unknown in the rehearsal, so a new stream that needs it is listed as `unknown`.
- **Cost.** If the old model's state needs that input, the rehearsal fails and says so, as the change would.
- **Test.** `neither_a_rehearsal_nor_a_backup_ends_where_a_spare_input_does` failed before.
- **A second case.** Both also failed if no stream read that state, since a checkpoint could not hold an unknown memory. A change and a rehearsal now take such a checkpoint, and refuse only an unknown memory
  that a stream of the new model reads. Any other becomes undefined. `state_that_needs_a_spare_input_holds_nothing_up_if_no_stream_reads_it` failed before.
