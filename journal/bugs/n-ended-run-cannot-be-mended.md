# New: a run on one machine whose streams have all ended can never be mended

Found by model-run outside testing during the fixes. It is open.

`run` ends once every stream has met an undefined value, and `change` needs it running. A deployment's hosts stay up, and can be mended. No fix was tried.

Test, expected to fail: `a_run_whose_streams_have_all_ended_can_be_mended`, in `crates/lockstep/tests/service/known_issues.rs`.
