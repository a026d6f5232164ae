# A reader on a small machine could hang for good at its start

**How it showed.** In a sample of the tests as a user without root, on three busy cores, one `lockstep backup` slept for eleven minutes. Both of its threads waited on futexes, and it had written nothing. That was one of about 150 tests of real processes.

**Cause.** With under 16 cores, a reader rests in a handler of `SIGPROF`, which reads two clocks through `rustix`. The first reading finds the kernel's vDSO. Since the feature `use-libc-auxv` was turned on, for hosts that may not read their own binary, that calls `dlsym`, which takes the dynamic loader's lock.
`gdb` showed that the first signal had struck a new thread in `__cxa_thread_atexit_impl`, just after it had taken that lock and before it had noted itself as the owner. Release 0.6.0 read the auxiliary vector with no lock.

**Fix.** `limit_cpu` reads the clock once before it installs the handler. The only other handler of ours, in `cells/src/punctual.rs`, reads an atomic and a pipe.

**Test.** `crates/host/cells/tests/ration.rs` has its own `dlsym`, and fails without the fix, since the handler calls it. The deadlock itself was seen only once, and was not reproduced.
