# K82: a new link stalls another region

Found by model-run outside testing of 0.5.0.

- **How it showed.** A link was added to a lagging region. A stream of the same controller, which read another link, then stood for 20 s.
- **Cause.** A controller latches all its links together, and `change` did not know that.
- **Fix.** Those inputs are a [tie](../what-shares-a-tick.md), and so are the outputs of a trunk.
- **Test.** `a_new_link_is_tied_at_both_its_ends_but_not_to_a_drivers_inputs`, in `crates/tools/deploy/src/plan/ties.rs`.
- **Cost.** The region that is ahead [runs a little slower](r-regions-come-together-at-half-rate.md) until it is level.
