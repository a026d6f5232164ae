# W17: a resume took a `--max-age-ms` that a first start refuses

Found by model-run outside testing of 0.4.0. The lamps then stayed at their safe values with no fault.

Ages are worked out from the planner's result, which a run does not store, so a resume left the check out. It now plans again with the stored placement and options,
if the field's declarations or the clocks differ from the last start's. The clocks matter as much as the limit: a slower `--medium-ms` passed as well.

Such a resume takes as much longer as `plan` does. Any other costs nothing.

Test: `a_resume_refuses_the_ages_that_a_first_start_refuses`.
