# A change carried two set routes into a model in which they conflict

- **How it showed.** The new model was safe from tick 0. Both routes stayed set after the change, and nothing said so.
- **Cause.** No property was ever evaluated.
- **Fix.** `change` evaluates the new model's properties on the carried state, before it stages anything and again at K. The second evaluation uses an interpreter that was made beforehand, since it lies in the pause.
- **What is left.** A state that breaks a property only after more than ten ticks, or on other inputs. `change` writes the file with which a prover finds that.
- **Test.** `a_state_that_breaks_a_property_is_refused_also_if_that_shows_only_at_the_last_tick`.
