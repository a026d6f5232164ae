# Q2: deep checks that nothing ran, and tests that skipped themselves unseen

Known before, as K41.

The log's deep checks were `#[ignore]`d, since together they take hours of CPU. `.ci/run` now runs them beside everything else, in the scheduler's idle class, so that they take nothing from the tests on real processes.
Six are left out: one took 952 s of CPU on its one thread, and five were stopped unfinished, with no violation, after about as long.

Some tests pass without running if they lack a tool, a namespace, a high file limit or root. Five said so with `eprintln!`, which the harness hides for a test that passes. All now write to stderr itself, and
`.ci/run` fails if it finds such a line. The provers' traces are the exception, since they are not part of the project.
