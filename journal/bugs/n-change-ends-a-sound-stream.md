# New: a change ended a stream with an undefined value of the old model

Found by model-run outside testing during the fixes.

- **How it showed.** The old model divided by a speed of zero, and read the result only while the train moved. The new one defined it always, and read its `pre`. The
  stream ended at K, and `change` exited 0.
- **Cause.** Undefined values were carried like any other. Only a stream that had already ended was cured.
- **Fix.** A memory that a stream reads may begin undefined only if the new model would have made that too, or a row names it. Otherwise it is refused, also at K.
- **A wrong first version** also refused for a stream that had ended between the listing and K. A fault test with such a stream failed, so now only streams that still run count.
- **Cost.** An edit upstream of a harmlessly undefined memory now needs a row.
- **Test.** `an_undefined_value_that_the_new_model_would_not_have_made_is_refused` in `plan/carry/tests/carry/pasts.rs`.
