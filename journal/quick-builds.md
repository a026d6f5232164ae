# Quicker builds

## The problem

A build of the program took 32 CPU-minutes in the dev profile and 30 for release, and Cargo often began again with nothing changed.
Cargo gives a dependency only the features that the chosen packages ask for, and builds it again, with all that uses it, for each other set. So `cargo build`, `cargo test --workspace` and each `cargo test -p NAME` had builds of their own.
Among the causes were `rustix`, `serde`, `libc`, `tokio` and 30 more crates, and our own feature `defects` in `machine`, on which nearly everything depends.

That feature was also a trap. `cargo build --release --workspace` turned it on in the program, which slowed every operation.

## Options

| Option | Result |
|---|---|
| Cargo's own unification of features | It is unstable in 1.95. |
| A crate that asks for every feature, as a dependency of all | The usual use of `cargo hakari`. It would make a user's Rust driver build `tokio`, and put `std` into the core. |
| **The same crate as a dev-dependency** | Chosen. Eleven packages that we compared now ask for no set that the workspace's tests lack. A release build never sees it, nor `defects`. |
| `defects` whenever debug assertions are on | Not built. The core would always depend on a crate that needs `std`. |
| **Level 1 for the tools in the dev profile** | Kept, but it gains less than we guessed. `deploy` took 26 s for 30, `monitor` 23 for 31, `supervisor` 18 for 29 and the last crate 20 for 36. These are single builds, under different loads. |
| A further profile without LTO | Not needed. The dev profile is optimised, and has none. |

A plain `cargo build` has no dev-dependencies, so the alias `cargo programs` names an example to turn them on.

Do not copy a build folder from one checkout to another. The fingerprints of channel B name their sources by absolute paths, so an edit then reaches only channel A.

## The result

A first build is no quicker: 34 CPU-minutes, now with the benchmark and the simulator. It is only made once.
After a function is added to `protocol`, on which nearly all depends, both programs are built again in 23 s on four cores. The first such edit in a new folder takes minutes, since the incremental cache does not survive a move.
