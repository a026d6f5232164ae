//! The order of one host's observations: by sequence number within a boot, and each boot after the boot
//! that its start has found on the disk.

use super::{Fact, Id, Observation};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// The known observations of one supervisor process, in their order. There is at least one.
pub struct Boot<'a>(pub Vec<&'a Observation>);

impl<'a> Boot<'a> {
    /// None for a boot of an earlier release.
    pub fn number(&self) -> Option<u64> {
        Some(self.0[0].stamp?.boot)
    }

    pub fn last(&self) -> &'a Observation {
        self.0[self.0.len() - 1]
    }

    pub fn has_stopped(&self) -> bool {
        self.0.iter().rev().any(|it| it.fact == Fact::Stopped)
    }

    pub fn follows(&self) -> Option<Id> {
        match self.0[0].fact {
            Fact::Started { follows, .. } => follows,
            _ => None,
        }
    }
}

/// Each host's boots, oldest first, without [lone](Observation::lone) observations. Any of `running` is the last.
///
/// Dates order only what nothing else does: the observations of earlier releases, and boots on unrelated disks.
pub fn boots<'a>(
    observations: &'a BTreeSet<Observation>,
    running: &BTreeSet<u64>,
) -> BTreeMap<&'a str, Vec<Boot<'a>>> {
    let (mut hosts, mut stamped) = (BTreeMap::<_, Vec<Boot>>::new(), HashMap::new());
    for observation in observations.iter().filter(|it| !it.is_lone()) {
        let earlier = hosts.entry(observation.host.as_str()).or_default();
        let is_start = matches!(observation.fact, Fact::Started { .. });
        match (observation.stamp, earlier.last_mut()) {
            (Some(it), _) => stamped.entry(it.boot).or_insert(Boot(Vec::new())).0.push(observation),
            (None, Some(boot)) if !is_start => boot.0.push(observation),
            (None, _) => earlier.push(Boot(vec![observation])),
        }
    }
    stamped.values_mut().for_each(|boot| boot.0.sort_by_key(|it| it.stamp));
    let followed =
        HashSet::<_>::from_iter(stamped.values().filter_map(|it| Some(it.follows()?.boot)));
    // The last boot on each disk brings all those before it.
    let key = |(&number, boot): (&u64, &Boot)| {
        (followed.contains(&number), running.contains(&number), boot.last().time_ms, number)
    };
    for (.., number) in BTreeSet::from_iter(stamped.iter().map(key)) {
        let first = stamped.remove(&number);
        let lineage = std::iter::successors(first, |boot| stamped.remove(&boot.follows()?.boot));
        for boot in Vec::from_iter(lineage).into_iter().rev() {
            hosts.entry(&boot.last().host).or_default().push(boot);
        }
    }
    hosts
}

/// By the host that they name, the observations of [`Fact::Unheard`] that no backup has settled.
pub fn unheard(observations: &BTreeSet<Observation>) -> BTreeMap<&str, Vec<&Observation>> {
    let (mut settled, mut last_heard) = (HashSet::<Id>::new(), HashMap::new());
    for Observation { time_ms, host, fact, .. } in observations {
        last_heard.insert(host, time_ms);
        if let Fact::Heard { host, settles } = fact {
            last_heard.insert(host, time_ms);
            settled.extend(settles);
        }
    }
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for observation in observations {
        let Fact::Unheard { host } = &observation.fact else { continue };
        let is_settled = match observation.id() {
            Some(id) => settled.contains(&id),
            None => last_heard.get(host).is_some_and(|&&it| it > observation.time_ms),
        };
        if !is_settled {
            all.entry(host.as_str()).or_default().push(observation);
        }
    }
    all
}
