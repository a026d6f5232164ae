# A driver that started with its upgraded host exited

Found by model-run outside testing. Release 0.5.0 has it too.

- **How it showed.** After an upgrade by hand, `run` and `field` were started together. The driver exited 2, and said that the controllers run under another version, although none ran.
- **Cause.** It took the catalogue that the stopped release had left for that of a running one.
- **Fix.** A catalogue of another format whose ports are gone counts as none, so the driver waits as at a first start.
- **Options.** Waiting some seconds on any other format would delay the true refusal, and be too short for a start that has to plan.
- **Test.** `a_catalogue_that_a_stopped_release_has_left_counts_as_none`.
- **What remains.** The catalogue of a host with no controller names no port, so a driver there still exits.
