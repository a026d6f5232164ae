# New: `stop` missed hosts that a change had added

Found by model-run outside testing during the fixes, and for a read-only bundle (D12) by that of 0.4.0.

- **How it showed.** `stop` came just as a change moved the railway to new hosts, or from a bundle that could not take the new plan. It exited 0, and hosts ran on. Given just as a change was
  decided, it also missed hosts that were between two plans.
- **Cause.** `stop` took its hosts from the bundle, and asked each once.
- **Fix.** A host answers with all that it knows to be in its plan or the next, and with the retired ones. `stop` goes on until no host is new. It asks again for 2 s if a host does not listen. A
  supervisor that has answered a `stop` ends even if its switch is complete.
- **A first fix** only named the added hosts, in the wrong belief that they refuse a client of another plan.
- **A second** went by the hosts' directories, and still missed a host with nothing to run, which is in none. The keepers now read all hosts from the takeover.
- **Considered.** Having a host refuse `stop` during a change. Then a killed `change` would keep a railway from being stopped.
- **Cost.** With a dead host, `stop` takes 2 s.
- **Tests.** `crates/lockstep/tests/service/stopping.rs`.
