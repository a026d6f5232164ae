//! Joins one channel's [`Linker`] to the output cells and scan cells of this machine's controllers.

use super::agenda::Agenda;
use super::protocol::field::{
    LinkId, LinkLimit, LinkedInput, Linker, Producer, Telling, Written, sample_links,
};
use super::{Channel, SIDE, lock_with, shape};
use crate::catalogue::{LinkNetwork, LinkOutput, Signal};
use crate::{Error, LinkCell, LinkHosts};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use trace::Kind;

/// Of the catalogue's file, beyond those of any port.
const LINKER_BYTE: u32 = 1 << 30;

pub(crate) struct Relay {
    linker: Linker,
    /// By port: its controller, and the links of each stream by its place.
    outputs: BTreeMap<usize, (Producer, BTreeMap<usize, BTreeSet<LinkId>>)>,
    /// The area of each input's source.
    sources: BTreeMap<LinkId, String>,
    incarnations: BTreeMap<String, u64>,
    /// The inputs that it has yet to own. After a change, a sensor's driver may hold one for a moment.
    unclaimed: BTreeSet<usize>,
}

fn describe(what: impl Serialize) -> Vec<u8> {
    serde_json::to_vec(&what).expect("names and kinds serialize")
}

impl Channel {
    pub fn link_network(&self) -> Option<&LinkNetwork> {
        Some(&self.host.catalogue().links.as_ref()?.network)
    }

    /// Takes a new catalogue's links, and gives its controllers their readings before they start.
    pub(super) fn attach_relay(&mut self) -> Result<(), Error> {
        let catalogue = self.host.catalogue();
        let area = catalogue.links.as_ref().map_or("", |it| &it.area);
        let incarnations =
            self.relay.as_ref().map(|it| it.incarnations.clone()).unwrap_or_default();
        // Each end has a plan of its own, and a link is down unless both say all of this alike.
        let link_id = |area: &str, [output, input]: [&str; 2], kind: &Kind, version: u32| {
            let mut text = describe((area, incarnations.get(area), output, input, kind));
            // Stored ledgers name the links that have no version.
            text.extend(version.to_le_bytes().into_iter().filter(|_| version > 0));
            LinkId::of(&text)
        };
        let mut offered = BTreeMap::<_, BTreeSet<_>>::new();
        for LinkOutput { column, input, version } in
            catalogue.links.iter().flat_map(|it| &it.outputs)
        {
            let link = link_id(area, [&column.name, input], &column.kind, *version);
            offered.entry(describe(column)).or_default().insert(link);
        }
        let mut outputs = BTreeMap::new();
        for (number, port) in self.host.ports().enumerate() {
            let links = BTreeMap::from_iter(port.linked.iter().filter_map(|&place| {
                let column = &catalogue.streams[port.streams[place]].column;
                Some((place, offered.get(&describe(column))?.clone()))
            }));
            if !links.is_empty() {
                let producer =
                    Producer::of(&crate::catalogue::describe_producer(area, &port.controller));
                outputs.insert(number, (producer, links));
            }
        }
        let (mut inputs, mut sources) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (number, entry) in self.inputs.entries.iter().enumerate() {
            let Some(&(port, _)) = entry.places.first() else { continue };
            let Signal { column, safe } = &catalogue.inputs[entry.position];
            let Some((source, safe)) = catalogue.link_source(&column.name).zip(*safe) else {
                continue;
            };
            let link =
                link_id(&source.area, [&source.output, &column.name], &column.kind, source.version);
            let is_real = column.kind == Kind::Real;
            inputs.entry(port).or_default().push(LinkedInput { number, link, safe, is_real });
            sources.insert(link, source.area.clone());
        }
        let unclaimed = BTreeSet::from_iter(inputs.values().flatten().map(|it| it.number));
        let mut linker = match self.relay.take() {
            Some(relay) => relay.linker,
            None => Linker::new(SIDE.value(rand::random).unwrap_or(0)),
        };
        let limit = catalogue.links.as_ref().map(|it| it.limit).unwrap_or_default();
        let limit = LinkLimit { oldest_ms: limit.oldest_ms, same_tick_ms: limit.same_tick_ms };
        linker.configure(offered.into_values().flatten(), inputs.into_values(), limit);

        let locks = unclaimed.iter().filter_map(|&it| self.lock_number(it)).collect();
        lock_with(&mut self.owner, |it| it.review(&locks))?;
        self.followed.agenda = Agenda::of(outputs.keys().copied());
        // The host waits for this lock to go, so that its next controllers show the linker their first ticks too.
        SIDE.attempt(|| self.host.try_lock(LINKER_BYTE))?;
        outputs.keys().try_for_each(|&port| self.links[port].listen(&self.host, port))?;
        self.relay = Some(Relay { linker, outputs, sources, incarnations, unclaimed });
        self.relay_readings();
        Ok(())
    }

    pub fn exchange_links(
        &mut self,
        arrived: &[LinkCell],
        hosts: &LinkHosts,
    ) -> Result<Vec<LinkCell>, Error> {
        self.review()?;
        if let Some(relay) = self.relay.as_mut().filter(|it| it.incarnations != hosts.incarnations)
        {
            relay.incarnations.clone_from(&hosts.incarnations);
            self.attach_relay()?;
        }
        let (mut sampled, mut due) = (Vec::new(), Vec::new());
        let Some(Relay { linker, outputs, sources, unclaimed, .. }) = &mut self.relay else {
            return Ok(due);
        };
        for (&port, (producer, links)) in &*outputs {
            let Some(cells) = &mut self.links[port].port else { continue };
            let port = self.host.port(port);
            sample_links((shape(port), &port.linked), cells, SIDE.now(), |place, saved| {
                sampled.extend(
                    links.get(&place).into_iter().flatten().map(|&link| (link, *producer, saved)),
                );
            });
        }
        let now = SIDE.now();
        sampled
            .into_iter()
            .for_each(|(link, producer, saved)| linker.send(link, producer, saved, now));
        let own_area = self.host.catalogue().links.as_ref().map(|it| &it.area);
        let teller = |telling| match telling {
            Telling::Own(link) => sources.get(&link),
            Telling::Heard => own_area,
        };
        for &(host, ref cell) in arrived {
            linker.hear(host, |it| teller(it) == Some(&hosts.areas[host]), cell, now);
        }
        linker.show(hosts.areas.len(), now, |host, cell| due.push((host, cell)));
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
