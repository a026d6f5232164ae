//! Which hosts a host's leaders depend on.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use deploy::share::{Job, Share};
use port::NodeId;
use protocol::health::Moved;

/// An instance here whose other instance is on another host.
pub struct Paired {
    pub node: NodeId,
    pub controller: u32,
    /// The hosts of its recorders.
    pub(super) recorders: Vec<u32>,
    /// Each neighbour with the hosts of its home and its standby. Those with standbys come first, as in [`Moved`].
    pub(super) neighbours: Vec<(u32, [u32; 2])>,
}

#[cfg(test)]
impl Paired {
    /// With one neighbour, whose home is on that host and whose standby is on the next.
    pub fn beside(host: u32) -> Self {
        let neighbours = vec![(1, [host, host + 1])];
        Self { node: NodeId::Controller(0), controller: 0, recorders: Vec::new(), neighbours }
    }
}

/// The host of each segment that this host's media know.
pub fn hosts_of_segments(share: &Share) -> BTreeMap<u32, u32> {
    share.peers().map(|it| (it.segment, it.endpoint.host)).collect()
}

/// By the host of the other instance.
pub fn by_partner(share: &Share) -> BTreeMap<u32, Vec<Paired>> {
    let nodes = share.peers().flat_map(|it| it.nodes.iter().map(|&node| (node, it.endpoint.host)));
    let own = share.members.iter().filter_map(|it| Some((it.job.cells()?.0, share.host)));
    let hosts = BTreeMap::from_iter(nodes.chain(own));
    let mut partners = BTreeMap::<u32, Vec<Paired>>::new();
    for member in &share.members {
        let Job::Controller { image, .. } = &member.job else { continue };
        let partner = image.other_node().and_then(|it| hosts.get(&it));
        let Some(&partner) = partner.filter(|&&it| it != share.host) else { continue };
        let peers = BTreeSet::from_iter(image.layout.outgoing.iter().filter_map(|it| it.peer));
        let recorders = peers.iter().filter(|it| matches!(it, NodeId::Recorder { .. }));
        let alone = peers.iter().filter_map(|it| it.controller());
        let alone =
            alone.filter(|&it| it != image.controller && !peers.contains(&NodeId::Standby(it)));
        let neighbours = image.paired_neighbours().chain(alone).map(|it| {
            let home = hosts[&NodeId::Controller(it)];
            (it, [home, hosts.get(&NodeId::Standby(it)).copied().unwrap_or(home)])
        });
        partners.entry(partner).or_default().push(Paired {
            node: image.node(),
            controller: image.controller,
            recorders: recorders.map(|it| hosts[it]).collect(),
            neighbours: neighbours.collect(),
        });
    }
    partners
}

/// Leaders that would move together.
pub struct Group<'a>(
    pub Vec<(&'a Paired, Moved)>,
    /// By controller, the host that leads while the instance here stands by. Word of that may not have crossed a cut.
    pub BTreeMap<u32, u32>,
);

impl Group<'_> {
    /// Whether one of them is held up, in a place from which these hosts are late. It needs the leader of each
    /// neighbour, and two of its recorders.
    pub fn is_held_up_by(&self, is_late: impl Fn(u32) -> bool) -> bool {
        let members = BTreeSet::from_iter(self.0.iter().map(|it| it.0.controller));
        self.0.iter().any(|(it, moved)| {
            let mut outside =
                it.neighbours.iter().enumerate().filter(|(_, it)| !members.contains(&it.0));
            outside.any(|(at, (other, hosts))| {
                is_late(*self.1.get(other).unwrap_or(&hosts[usize::from(moved.has(at))]))
            }) || it.recorders.iter().filter(|&&it| is_late(it)).count() > 1
        })
    }
}
