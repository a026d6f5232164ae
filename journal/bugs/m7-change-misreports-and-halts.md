# M7: `change` promised a stream that stayed stopped, and halted the railway on a short file

Found by model-run outside testing of 0.4.0. The third part was a lead from such testing during the fixes.

- **How it showed.** The listing said that a stopped stream would go on, whatever the new model did. With an input file shorter than K, the change was made and nothing ran
  after it. And while a stream stood still, a change took any input file, so one tick's inputs could come from two files.
- **Cause.** The listing had every stopped stream that the new model names. Nothing compared the new plan's last tick with its first, or its file with the old one.
- **Fix.** The new model runs one tick from the state that would be carried now, and the streams that have no value then are listed apart. A plan that would end before K, by its
  file or by `--ticks`, is given up before anything is held. An uneven change takes only the file that the run has.
- **Cost.** One more mapping of the state and one tick, before the streams stand still. The listing is a forecast: the inputs may differ at K.
- **Tests.** The three in `lockstep/tests/service/endings.rs`.
