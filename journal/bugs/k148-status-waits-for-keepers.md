# K148: a named bundle's `status` called live hosts silent

Found by model-run outside testing of 0.5.0.

- **How it showed.** With two keepers dark, it said each time that no host answers, while three did.
- **Cause.** A server's first read waited 1.5 s for the keepers. `status` hung up before that, which dropped the question, so the next read waited anew.
- **Fix.** A host's read asks no keeper, since its supervisor does so from its start on. A round of questions is a task of its own.
- **Test.** `a_read_asks_no_keeper`.
- **Cost.** A host that has just started may answer a revoked bundle's read before its first round has ended.
