# New: renaming constructors turned a safe value into the unsafe one

Found by model-run outside testing. 0.4.0 has it too.

- **How it showed.** `Off` meant occupied, and was a track's safe value. A change exchanged the names `Off` and `On`, and its carry file said so. From its tick on, the track was clear with no driver.
- **Cause.** State went through the renames, but safe values are stored as text, and did not.
- **Fix.** A change is refused if a field input or a signal with a safe value has a renamed constructor whose old name would be read as another, in either case of letters.
- **Wrong guess.** The first fix looked only at each row's old name. Model-run outside testing gave a constructor the name of one that had no row, and so was dropped. The new name is now checked too.
- **Not done.** Translating the safe values would have left the same mistake in each driver that writes or reads the name.
- **Cost.** Such a rename takes two changes. A change with `--carry` loads the old model once more.
- **Test.** `a_constructor_that_the_field_knows_does_not_leave_its_name_to_another` failed before.

Outside testing of the fix got the same with the one row `Off,On`, since the old `Off` had no row and was not looked at. A rename *to* another constructor's old name is now refused too, so merging two also takes two changes.
The test has that case, which failed before.
