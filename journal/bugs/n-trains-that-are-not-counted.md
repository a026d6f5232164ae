# Two kinds of train are not counted

Both are open, and neither has an expected-to-fail test yet.

## After an upgrade with standbys

Start a run with `--standby` and a field input under the release `18f93c1f`, stop it, and resume it with this version and a driver for each instance. A train that only the standby's
driver reports is never latched, and each `switch` latches the safe value once on every input.

The release's plan has no cells between the two instances. `status` reports that, and a `change` with the same model ends it. A fix would add the cells at the resume.

## A reading of negative zero

Give a `real` input the safe value `0.0`, stop the run, and report `-0.0` for a moment. After the resume that train is not latched, although a model takes the two values for equal.
Drivers compare a reading with the safe value by its bits.
