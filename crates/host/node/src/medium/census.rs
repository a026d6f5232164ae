#![allow(missing_docs)]
use std::collections::BTreeMap;
use port::NodeId;
thread_local! { pub static CENSUS: std::cell::RefCell<BTreeMap<(u32, u32, &'static str, &'static str), u64>> = Default::default(); }
pub fn add(a: u32, b: u32, what: &'static str, class: &'static str, n: u64) { CENSUS.with_borrow_mut(|it| *it.entry((a, b, what, class)).or_default() += n) }
pub fn class(w: NodeId, r: Option<NodeId>) -> &'static str {
    use NodeId::*;
    match (w, r) {
        (Recorder{..}, Some(Recorder{..})) => "echo",
        (Controller(_), Some(Recorder{..})) => "entry",
        (Standby(_), Some(Recorder{..})) => "sb>rec",
        (Recorder{..}, Some(Controller(_))) => "receipt",
        (Recorder{..}, Some(Standby(_))) => "rec>sb",
        (Controller(_), Some(Controller(_))) => "rows",
        (w, Some(r)) if w.controller() == r.controller() => "twin",
        (Controller(_), Some(Standby(_))) => "rows>sb",
        (Standby(_), Some(_)) => "sb>rows",
        _ => "other",
    }
}
