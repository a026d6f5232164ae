# New: links between sound areas fall for a few ticks

Found by `scripts/check-areas`, with its defaults. It is open. The falls are safe, but they put boundary signals to Red.

In one run of ten minutes, links between undisturbed areas were invalid for 116 ticks in all, and at least six signals were Red. Five runs of one minute had one such tick between them. No lamp fell by its own age.

The cause is not known, since that run did not print when the links fell. The script does now. Its three longest gaps were all 96 ms and in one second, which suggests a stall of the whole machine.
A likely cause is too little slack: on a small generated line, `plan` gives these links ages of about 245 ms and limits of about 380 ms. Windows fill as the clocks drift apart, which would explain why short runs show less.

Only the script reproduces it. No test in the suite does.
