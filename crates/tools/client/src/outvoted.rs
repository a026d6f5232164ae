//! Names a recorder whose values a client has passed over.

use deploy::{Service, api};
use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

const LIMIT: Duration = Duration::from_secs(1);

static NAMED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// Once for each recorder, writes a note to standard error, and gives the work of telling its host, for `events`.
pub fn name(client: &net::Client, recorder: &Service) -> Option<impl Future<Output = ()> + use<>> {
    let Service { name, endpoint } = recorder.clone();
    net::lock(&NAMED).insert(name.clone()).then_some(())?;
    let note = format!(
        "note: {name} has given other values than both of its peers, whose values are used"
    );
    node::stderr::say(note, Duration::from_millis(50));
    let (client, host) = (client.clone(), api::supervisor(endpoint.host));
    let path = recorder::agreement::route(&client, api::OUTVOTED);
    Some(async move { drop(client.post(host, &path, name.into_bytes(), LIMIT).await) })
}
