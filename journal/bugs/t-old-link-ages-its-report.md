# A `switch` invents a train on a busy link beside an older link

Found by model-run outside testing. `4187ddea` has it too.

- **How it shows.** A controller with a standby reads two links that have a train every 10 ticks, and other links whose values are older. 18 switches of it latched 24 substitutes too many. There were none with a train every 16 ticks, or with no older link.
- **Cause, from reading the code.** A standby's report has one age for 32 inputs, which is that of its oldest good reading. So the leader never hears a scan from 100 ms after the last change, and does not align the standby's linker. That linker then vouches for nothing, and the new leader breaks the watch.
  The same age delays the new mark of a sensor in that report that has missed a train. No lost train has been shown from that.
- **Why it stayed open in 0.6.0.** No fix was tried, for lack of time. An age for each link changes the reports' format and size. Leaving links out of the age would make their scans seem younger than they are, and an early alignment repeats trains.
- **Fix.** [A link counts by its ticks](../links-by-ticks.md), and is in no report.
