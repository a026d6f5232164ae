# D14 and D15: rates and gaps that are missed on small hosts

Known before, as K34 and K37. They are matters of speed and capacity, and no tuning was tried.

On 64 one-core machines, `wide`, `clique` and `fan-in` ran at 17, 21 and 32 Hz with all nodes up, where 40 is promised. Their hosts have several times the datagrams or bytes that a core can
take. `plan` names such hosts as `too small`, but its rate for them can be off by a factor of two, which the manual now says.

A dead host's gap is promised as 120 ms at the median and 200 at worst. It was 195 and 225 on one machine, and 285 and 480 on the small ones. The figures had been judged against 200 and 300, which nobody
had promised. They are now judged against the promise, and marked as missed.

Two tests in `crates/testing/small-machines/tests/deployments.rs` are expected to fail. With 160 controllers on 16 simulated hosts, `clique` makes 24.75 Hz, and five deaths leave gaps of 111 to 183 ms, 149 at the median.
