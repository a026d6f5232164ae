//! Watches the Modbus units that have this host's outputs, and writes down when their writes begin and cease to fail.

use super::Host;
use deploy::events::{Fact, Notice};
use deploy::share::Job;
use modbus::DeviceWatch;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

const PAUSE: Duration = Duration::from_millis(250);

pub async fn keep_watching(host: Arc<Host>) -> anyhow::Result<()> {
    let outputs = host.bundle.share.members.iter().flat_map(|member| match &member.job {
        Job::Controller { outputs, .. } => &outputs[..],
        _ => &[],
    });
    let outputs = HashSet::<_>::from_iter(outputs.map(|it| &*it.name));
    let map = &host.bundle.settings.field.modbus;
    let mut watch = DeviceWatch::new(map, |name| outputs.contains(name), Instant::now());
    while !watch.is_empty() {
        tokio::time::sleep(PAUSE).await;
        let Some(memory) = host.memory().as_ref().map(|it| it.path().to_owned()) else { continue };
        let [begun, ended] = watch.look(&memory, Instant::now());
        *net::lock(&host.device_faults) = watch.faults();
        for (units, has_ended) in [(begun, false), (ended, true)] {
            if !units.is_empty() {
                host.events.note(Fact::Notice(Notice::Unwritten { units, has_ended }));
            }
        }
    }
    std::future::pending().await
}
