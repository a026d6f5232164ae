# N: with a slow reader, `lockstep field` left Green as the last word on its later streams

Found by model-run outside testing during the fixes.

With 200 streams and a reader of 1,500 lines a second, the later streams got no more lines at all. A value that grew too old in the queue was dropped, but the driver had counted
it as told. The next batch had young values again, so no safe line was ever due, and each batch had the same order.

Now such a value is printed as the stream's safe line, unless that was its last line already. A slow reader therefore sees lamps fall that a prompt one would see lit.

The last lines had one second in all, so a slow reader missed some of those too, and the exit code was 0. They now wait for as long as the reader takes any, and the command
exits 1 after a second in which it takes none. A reader that has closed the pipe is still no failure, as for every command: nobody is left to tell, and `| head` is common.

The first test passed without the fix, since its train came before the reader had fallen behind. The tests are `a_slow_reader_is_left_with_no_lamp_lit` and
`a_slow_reader_gets_all_of_a_drivers_last_lines` in `crates/lockstep/tests/field/blocked.rs`.
