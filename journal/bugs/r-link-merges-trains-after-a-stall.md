# Trains that an area latched just after a stall were lost on its link

Found by model-run outside testing. 0.5.0 has it too.

- **How it showed.** An output's controller was paused for 2 s, in which four trains passed. It then latched all four, and the link's input showed two or three.
- **Cause.** The first ticks after a stall are too old to be latched, so the link had yet to return when its linker counted them. A link dropped its marks at a break, and with them that count.
- **Fix.** That rule is deleted, so a link's marks count on through a break as a driver's do. The fall stands for the first train.
- **Cost.** A link that returns now shows the trains of its fall one by one, up to 8, with `valid` false. Its lamp clears that many pairs of ticks later.
- **Test.** `a_link_latches_the_trains_of_ticks_that_were_too_old_and_its_fall_stands_for_the_first`.
