//! Joins one channel's [`Linker`] to the output cells and scan cells of this machine's controllers.

use super::protocol::field::{LinkId, LinkLimit, LinkedInput, Linker, Written, sample_links};
use super::{Channel, SIDE, lock_with, shape};
use crate::catalogue::{LinkNetwork, Signal};
use crate::{Error, LinkCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use trace::Kind;

/// Of the catalogue's file, beyond those of any port.
const LINKER_BYTE: u32 = 1 << 30;

pub(crate) struct Relay {
    linker: Linker,
    /// By port, and then by a stream's place in that.
    outputs: BTreeMap<usize, BTreeMap<usize, LinkId>>,
    /// The inputs that it has yet to own. After a change, a sensor's driver may hold one for a moment.
    unclaimed: BTreeSet<usize>,
}

fn link_id(output: &str, kind: &Kind) -> LinkId {
    LinkId::of(&serde_json::to_vec(&(output, kind)).expect("a kind serializes"))
}

impl Channel {
    pub fn link_network(&self) -> Option<&LinkNetwork> {
        Some(&self.host.catalogue().links.as_ref()?.network)
    }

    /// Takes a new catalogue's links, and gives its controllers their readings before they start.
    pub(super) fn attach_relay(&mut self) -> Result<(), Error> {
        let catalogue = self.host.catalogue();
        let offered = catalogue.links.iter().flat_map(|it| &it.outputs);
        let offered = BTreeSet::from_iter(offered.map(|it| link_id(&it.name, &it.kind)));
        let mut outputs = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (number, port) in self.host.ports().enumerate() {
            for (place, &stream) in port.streams.iter().enumerate() {
                let column = &catalogue.streams[stream].column;
                let link = link_id(&column.name, &column.kind);
                if offered.contains(&link) {
                    outputs.entry(number).or_default().insert(place, link);
                }
            }
        }
        let mut trunks = BTreeMap::<_, Vec<_>>::new();
        for (number, entry) in self.inputs.entries.iter().enumerate() {
            let Some(&(port, _)) = entry.places.first() else { continue };
            let Signal { column, safe } = &catalogue.inputs[entry.position];
            let Some((source, safe)) = catalogue.link_source(&column.name).zip(*safe) else {
                continue;
            };
            let (link, is_real) =
                (link_id(&source.output, &column.kind), column.kind == Kind::Real);
            trunks.entry((port, &source.controller)).or_default().push(LinkedInput {
                number,
                link,
                safe,
                is_real,
            });
        }
        let unclaimed = BTreeSet::from_iter(trunks.values().flatten().map(|it| it.number));
        let mut linker = match self.relay.take() {
            Some(relay) => relay.linker,
            None => Linker::new(SIDE.value(rand::random).unwrap_or(0)),
        };
        let limit = catalogue.links.as_ref().map(|it| it.limit).unwrap_or_default();
        let limit = LinkLimit { oldest_ms: limit.oldest_ms, same_tick_ms: limit.same_tick_ms };
        linker.configure(offered.into_iter(), trunks.into_values(), limit);

        let locks = unclaimed.iter().filter_map(|&it| self.lock_number(it)).collect();
        lock_with(&mut self.owner, |it| it.review(&locks))?;
        self.followed.ports = outputs.keys().copied().collect();
        // The host waits for this lock to go, so that its next controllers show the linker their first ticks too.
        SIDE.attempt(|| self.host.try_lock(LINKER_BYTE))?;
        outputs.keys().try_for_each(|&port| self.links[port].listen(&self.host, port))?;
        self.relay = Some(Relay { linker, outputs, unclaimed });
        self.relay_readings();
        Ok(())
    }

    pub fn exchange_links(
        &mut self,
        arrived: &[LinkCell],
        hosts: usize,
    ) -> Result<Vec<LinkCell>, Error> {
        self.review()?;
        let (mut sampled, mut due) = (Vec::new(), Vec::new());
        let Some(Relay { linker, outputs, unclaimed }) = &mut self.relay else { return Ok(due) };
        for (&port, links) in &*outputs {
            let Some(cells) = &mut self.links[port].port else { continue };
            let port = self.host.port(port);
            sample_links((shape(port), &port.linked), cells, SIDE.now(), |place, saved| {
                sampled.extend(links.get(&place).map(|&link| (link, saved)));
            });
        }
        let now = SIDE.now();
        sampled.into_iter().for_each(|(link, saved)| linker.send(link, saved, now));
        arrived.iter().for_each(|(host, cell)| _ = linker.hear(*host, cell, now));
        linker.show(hosts, now, |host, cell| due.push((host, cell)));
        if linker.advance(now) || !unclaimed.is_empty() {
            self.relay_readings();
        }
        Ok(due)
    }

    fn relay_readings(&mut self) {
        let Some(mut relay) = self.relay.take() else { return };
        relay.unclaimed.retain(|&number| self.claim([number].into_iter()).is_err());
        for (number, relayed) in
            relay.linker.readings().filter(|it| !relay.unclaimed.contains(&it.0))
        {
            for &(port, place) in &self.inputs.entries[number].places {
                self.links[port].scanner().relay(place, relayed);
            }
        }
        self.relay = Some(relay);
        self.written = Written { at: SIDE.now(), running: Duration::ZERO };
        self.taken = self.written.at;
        self.show(self.written);
    }
}
