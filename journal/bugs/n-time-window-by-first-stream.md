# N: a window by time was empty if the first stream did not exist then, or had ended

Found by model-run outside testing during the fixes, and by reading for [A2](a2-windows-move.md) at the same time. After a change that put a new
output first, or once the first stream had stopped, `--from TIME --to TIME` gave no row and exit 0.

A time was looked up in one column, and clamped to that column's life. It now counts by the first column that was under way then, of those
named or else of all. If none was, I first took the first one's nearest tick. A test of the fix showed that wrong: with a time before two added
streams, or after a backup, the others have ticks to show. It is now the first tick that any has after that time, or else the end of the longest.

It costs a search in each column that is passed over. `tests/service/windows.rs` shows it.
