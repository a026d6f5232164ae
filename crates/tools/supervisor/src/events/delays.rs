//! Writes down when the host, one of its links or its disk becomes late, and when that is over.

use super::Host;
use deploy::events::{Fact, Lateness, Part};
use node::medium::{Panel, Report};
use std::collections::BTreeMap;

/// One that is late again within this time has never been on time.
const CALM_MS: u64 = 5_000;

/// The least delay that is worth telling.
fn least_ms(part: &Part) -> u32 {
    match part {
        Part::Host => 15,
        Part::Link(_) => 50,
        Part::Disk => 50,
    }
}

/// Of this host, its links and its neighbours, by the measure that moves leads. A link to a silent host is not late.
pub fn around(host: &Host, read: impl Fn(&Panel) -> Report) -> Vec<Lateness> {
    let (bundle, media) = (&host.bundle, Vec::from_iter(host.instruments().panels().map(read)));
    let (own, silent) = (&bundle.host().name, host.events.silent_neighbours());
    let (hosts, now_ns) =
        (std::cell::LazyCell::new(|| bundle.hosts_by_segment()), node::clock::now_ns());
    let mut all = Vec::new();
    let mut add = |host: &String, part, late_ms| {
        all.extend((late_ms > 0).then(|| Lateness { host: host.clone(), part, late_ms }))
    };
    // The panel of a medium that does not run stays as it was.
    for report in media.iter().filter(|it| now_ns < it.at_ns + super::PERIOD.as_nanos() as u64) {
        add(own, Part::Host, report.strain.recent_us / 1_000);
        for link in &report.links {
            let peer =
                hosts.get(&link.peer.segment).and_then(|it| bundle.network.directory.hosts.get(it));
            if let Some(name) =
                peer.map(|it| &it.name).filter(|&it| it != own && !silent.contains(it))
            {
                add(name, Part::Host, link.strain.map_or(0, |it| it.recent_us / 1_000));
                add(own, Part::Link(name.clone()), link.fault.map_or(0, |it| it.late_ms));
            }
        }
    }
    all
}

/// Those of this host's own parts. A calm medium has no late link.
pub fn of_media(host: &Host) -> Vec<(Part, u32)> {
    let read = |it: &Panel| {
        Some(it.summary()).filter(|it| it.load.is_calm()).unwrap_or_else(|| it.report())
    };
    let own = around(host, read).into_iter().filter(|it| it.host == host.bundle.host().name);
    own.map(|it| (it.part, it.late_ms)).collect()
}

/// Each part that is late: when it last was, and its worst delay.
#[derive(Default)]
pub struct Delays(BTreeMap<Part, (u64, u32)>);

impl Delays {
    pub fn look(&mut self, now: u64, delays: Vec<(Part, u32)>, mut note: impl FnMut(u64, Fact)) {
        for (part, late_ms) in delays.into_iter().filter(|it| it.1 >= least_ms(&it.0)) {
            let (last, worst) = self.0.entry(part.clone()).or_insert_with(|| {
                note(
                    now.saturating_sub(super::PERIOD.as_millis() as u64),
                    Fact::Late { part, late_ms },
                );
                (now, 0)
            });
            (*last, *worst) = (now, late_ms.max(*worst));
        }
        for (part, (last, worst_ms)) in self.0.extract_if(.., |_, it| now >= it.0 + CALM_MS) {
            note(last, Fact::OnTime { part, worst_ms });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_is_late_now_and_then_takes_two_lines() {
        let (mut delays, mut facts) = (Delays::default(), Vec::new());
        for (second, ms) in (0..).zip([3, 20, 0, 90, 0, 0, 30].into_iter().chain([9; 9])) {
            delays.look(1_000 * second, vec![(Part::Host, ms)], |time, it| facts.push((time, it)));
        }
        let late = Fact::Late { part: Part::Host, late_ms: 20 };
        assert_eq!(facts, [(500, late), (6_000, Fact::OnTime { part: Part::Host, worst_ms: 90 })]);
    }
}
