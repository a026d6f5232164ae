# New: a host whose addition was given up threw out the next one, or could never be added

Found by model-run outside testing during the fixes. The first part had been a lead from reading.

- **How it showed.** A `change` that added a host was ended. A later one gave another host the same number. The one with the higher generation passed for the other's replacement, and ran its controllers.
  And after any other change, the first host's bundle was named again, and exited 2 at each start.
- **Cause.** A new host got the first number that the decided plan lacked, and any bundle of its name was taken for good.
- **Fix.** A number counts as given once a bundle or a hint has it, and the next change retires those that no host has. A bundle is used again only under the same plan and at the same address. Otherwise
  the host gets its next generation.
- **Two copies of `bundles`** may still give one number twice. So a host of another name is never taken for a replacement, and refuses a plan in which its number is another's.
- **Tests.** `crates/lockstep/tests/service/additions.rs`.
