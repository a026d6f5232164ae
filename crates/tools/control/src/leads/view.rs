//! What a host's media have measured and heard, by host.

use alloc::collections::{BTreeMap, BTreeSet};
use node::medium::{LinkFault, Report, Strain};

/// Another way to a host counts as sound if this host's cells are at least so many times as late there.
const SOUNDER: u32 = 4;

#[derive(Default)]
pub struct View {
    pub own: Strain,
    /// The worst link to each host, if it has a fault.
    pub faults: BTreeMap<u32, LinkFault>,
    pub peers: BTreeMap<u32, Peer>,
}

/// What another host has lately said.
#[derive(Default)]
pub struct Peer {
    pub strain: Option<Strain>,
    /// The hosts to which its own links have faults.
    pub faults: BTreeSet<u32>,
    /// How late its cells are at hosts that it was asked about.
    pub late_ms: BTreeMap<u32, u32>,
}

impl View {
    pub fn new(media: &[Report], (own, hosts): (u32, &BTreeMap<u32, u32>)) -> Self {
        let mut view = Self::default();
        let host = |segment| hosts.get(&segment).copied();
        view.own = media.iter().map(|it| it.strain).fold(view.own, Strain::max);
        for link in media.iter().flat_map(|it| &it.links) {
            let Some(other) = host(link.peer.segment).filter(|&it| it != own) else { continue };
            if let Some(fault) = link.fault
                && view.faults.get(&other).is_none_or(|it| it.late_ms < fault.late_ms)
            {
                view.faults.insert(other, fault);
            }
            let Some(strain) = link.strain else { continue };
            let peer = view.peers.entry(other).or_default();
            peer.strain = Some(strain.max(peer.strain.unwrap_or_default()));
            peer.faults.extend(link.questions.iter().filter_map(|&it| host(it)));
            for &(segment, late_ms) in &link.answers {
                let worst = host(segment).map(|it| peer.late_ms.entry(it).or_default());
                worst.into_iter().for_each(|it| *it = u32::from(late_ms).max(*it));
            }
        }
        view
    }

    /// Whether leaders on `partner` would be rid of the fault of the link to `host`. If that is the partner itself, any
    /// third host can tell that it lives.
    pub fn is_avoided(&self, host: u32, partner: u32) -> bool {
        let Some(fault) = self.faults.get(&host) else { return false };
        let witnesses = self.peers.iter().filter(|it| host == partner || *it.0 == partner);
        let mut answers = witnesses.filter_map(|(_, peer)| peer.late_ms.get(&host));
        answers.any(|late_ms| SOUNDER * late_ms <= fault.late_ms)
    }
}
