# A program that never sleeps got substitutes, and a Green past its time

Found by model-run outside testing. Clear tracks were latched as occupied, and a Green stayed the last line for up to 625 ms after its `until_ms`.

- **Cause.** `lockstep field` read up to 1 MiB of lines, and showed each to every controller before it served any output. Once it was behind, every line had expired.
- **Fix.** It counts each line's trains, but shows only the last line of a turn of 2 ms, and serves the outputs between turns. A line that repeats the last is not parsed. While the program writes
  more than a line a millisecond, or fills the pipe twice running, the pipe is narrowed to 32 KiB, so the program waits and what it writes stays young.
- **Options.** Cheaper lines alone leave a full pipe's parsing time in every age, which grows with the machine's load. A pipe that is always narrow blocks an ordinary program in any pause of `lockstep field`, and it then sees no trains.
- **Cost.** A hasty program is held to the speed of the parser. A socket cannot be narrowed, but holds only a fifth as much.

Test: `a_program_that_never_sleeps_has_its_readings_latched_and_its_trains_counted`.
