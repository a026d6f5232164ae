//! Names a recorder whose values a client has passed over.

use deploy::Service;
use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

static NAMED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// Writes a note to standard error, once for each recorder.
pub fn name(Service { name, .. }: &Service) {
    if NAMED.lock().expect("nothing panics with it").insert(name.clone()) {
        let note = format!(
            "note: {name} has given other values than both of its peers, whose values are used"
        );
        node::stderr::say(note, Duration::from_millis(50));
    }
}
