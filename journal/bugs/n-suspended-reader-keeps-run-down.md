# New: a suspended reader of a stopped run keeps it from resuming

Found by model-run outside testing during the fixes. It is open.

A reader holds the recorders' disks, and only its own thread gives them up (`client/src/disks.rs`). After Ctrl-Z on `export | less`, a resumed run saves nothing, and neither it nor
`status` names the reader. No fix was tried.

Test, expected to fail: `a_run_resumes_beside_a_reader_that_is_suspended`, in `crates/lockstep/tests/service/known_issues.rs`.
