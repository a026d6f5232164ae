# The random test of routines

`e4bc45ef` added chains to `a_routine_gives_what_its_instructions_give_one_by_one_with_chains_faults_and_far_registers`. It keeps its seed, its 5,000 cases, its far registers and its check of the state, and requires that chains occur.

## Second reading

It is stricter for chains and looser for the other operations. It compared every instruction's result, and now compares a quarter of them on average, since a chain's links must stay out of the row.
The added `and` and `or` also make each other operation about half as frequent. To be as strict, it needs the earlier cases, with whole rows, beside the new ones.
