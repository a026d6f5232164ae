# New: a run whose streams had all ended could never be mended

Found by model-run outside testing during the fixes.

| How it showed | Cause | Fix |
|---|---|---|
| On one machine, `run` ended at once, and `change` needs it running. | A run ends when every stream has. | A resume with no tick limit in which no stream moves stays up, and says so. It used to exit 1. |
| With no inputs, `change` failed with a column of no name that "stands still". | It waited for a later tick, which no column could reach. | If every column has ended, the change is made at the last one's end. |

Tests: `a_run_whose_streams_have_all_ended_can_be_mended` and the next, in `crates/lockstep/tests/service/endings.rs`.
