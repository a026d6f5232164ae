# A change that ended a live stream only warned

Left over from [K105](k105-unknown-state-ends-a-stream.md).

- **How it showed.** A new model divided by an input that was zero. `change --yes` printed a warning and exited 0, and the stream ended at K. A stream that ended at K + 1 got no warning.
- **Cause.** Only carried state that was undefined was refused. The new equations were tried for one tick, before the change, and only for the listing.
- **Fix.** `service/src/change/endings.rs` follows the new model for ten ticks with the inputs as they are, first now and again at K. A stream that gets no value is a refusal, unless it had stopped, the old model would end it as soon, or the migration file has the row `stream NAME,ends`.
- **Why no draft suggests that row.** A confirmation of every row would then end the stream.
- **Cost.** The streams wait for ten more ticks of the reference at K, beside the storing of the state. A new input counts as zero unless a row gives it a value, so a new divisor needs a row even if a driver supplies it.
- **Tests.** The last two in `lockstep/tests/service/endings.rs`.
