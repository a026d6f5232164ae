# W1: one resume with `--inputs`, or one flipped bit, took the sensors out of the field for good

Found by model-run outside testing of 0.4.0. After either, the tracks held their last reading, which was clear, and the signal showed Green with no driver.

## `--inputs`

A file has no use for drivers, so a start with one emptied the list of field inputs. Those settings were stored, and every later
start went by them. `change` and a restore shared that code.

It is now refused while any input is in the field. `--no-field` takes one out on purpose, at a `change` or a restore. Keeping the list
through such a start would not do: the controllers would wait for drivers, or else hold a file's last row as if it were a reading.

## The flipped bit

`settings.json` had no checksum, unknown keys were ignored, and `field` had a default. So a damaged key read as no field at all.
The file now has a checksum, and an older copy of it is noticed, as [H4](h4-files-not-tied-to-their-plan.md) tells. Unknown keys are refused, which also guards the
files that 0.4.0 wrote against that damage.

## Cost

A run with field inputs can no longer be resumed on a file. Restore a backup with `--no-field` for that.

Tests: `an_input_file_takes_no_input_out_of_the_field`, and `settings_that_are_damaged_or_from_an_earlier_start_drop_no_field_input`, which flips every bit in turn.
