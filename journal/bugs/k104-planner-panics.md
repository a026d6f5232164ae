# K104: the planner panicked on sound models

Model-run outside testing of 0.5.0 found it, with the script `planner_panics_on_a_small_model`. `plan --hosts` and `bundle` panicked on 7 of 315 models.

**Cause.** All copies of a stage share one mirror on a controller, which is right only while all readers there take the same copies. A shadow's own copy of a detour broke that: another reader on its controller still took a remote copy, whose columns differed from the tether's.

**Fix.** Once a controller has a copy of a detour, every reader there takes it, as with any other copy. Uniting the columns was rejected, since it would leave a shadow filling a tether.

Could the shared mirror give a wrong plan? Not a wrong value: the plan checker proves each column that is read for every producer of the mirror, and runs on every plan. Where the columns happened to agree, a shadow could fill another shadow's tether in place of the home. The equivalence search now refuses that too, and plans each seed for three small hosts with some blocks moved. The 2,000 seeds from 700,000 gave no panic and no difference.

**Test:** `a_controller_with_a_copy_of_a_detour_and_another_reader_of_it_is_planned` in `equivalence/tests/equal.rs`.
