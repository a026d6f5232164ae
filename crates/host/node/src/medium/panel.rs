//! How a supervisor watches a medium and cuts its traffic: one more port, with the medium as its
//! node. The file outlives the medium, so counts and cuts survive a restart.

use super::{Config, Quality, Station, Strain};
use crate::Error;
use cells::{MediumSide, NodeSide, Observer};
use port::{Cell, Cells, Layout, MAX_PAYLOAD, NodeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::PathBuf;

/// Outgoing cell 0 has the summary, and one for each configured peer follows.
const SUMMARY: usize = 0;
const FIRST_LINK: usize = 1;
/// The only incoming cell.
const CUTS: usize = 0;

/// Datagrams, unless it says otherwise. One counts as refused if any of its frames is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub sent: u64,
    pub bytes_sent: u64,
    /// All arrivals, the refused ones included.
    pub received: u64,
    /// Frames that were passed on for other media.
    #[serde(default)]
    pub relayed: u64,
    /// Queued again because their frame was reported missing.
    pub cells_resent: u64,
    /// Parts of handshakes. A few at each start, and 25 a second from a peer that hears nothing.
    pub greetings: u64,
    /// Refused: damaged, forged, or from another deployment or run.
    pub forged: u64,
    /// Refused: not meant for this medium.
    pub foreign: u64,
    /// Refused: seen before, very late, or from or for another boot.
    pub replayed: u64,
    /// Refused: from a host that has been replaced.
    pub fenced: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkReport {
    /// The latest machine heard of, and its address.
    pub peer: Station,
    /// Whether a frame has ever come from that machine.
    pub is_heard: bool,
    /// A link to a next hop is tried every second, and any other only when it has cells.
    pub is_next_hop: bool,
    /// Since when it has waited for a receipt, by [`crate::clock::now_ns`].
    pub waiting_since_ns: Option<u64>,
    pub quality: Quality,
    pub fault: Option<LinkFault>,
    /// The peer's, if it has lately said.
    pub strain: Option<Strain>,
    /// The segments to which the peer's own links have faults. Only a partner names all those.
    pub questions: Vec<u32>,
    /// Segments that this medium has asked about, and by how many milliseconds the peer's cells are late there.
    pub answers: Vec<(u32, u8)>,
}

/// Of a link whose cells are later than the strain of its two hosts explains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkFault {
    /// The recent average, or else the following if that is more.
    pub late_ms: u32,
    /// By how much its next receipt is late.
    pub overdue_ms: u32,
}

/// While the medium runs, `links` is at most 50 ms old and the rest one refresh.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub counts: Counts,
    /// Set when the directory has said that this host is replaced. The medium then exits.
    pub replaced_by: Option<Station>,
    pub strain: Strain,
    pub load: super::Load,
    /// The time of its last refresh, by [`crate::clock::now_ns`].
    pub at_ns: u64,
    pub links: Vec<LinkReport>,
}

/// Which of its traffic something loses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cut {
    pub inbound: bool,
    pub outbound: bool,
}

/// The default cuts nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts {
    /// Between this segment and all others.
    pub segment: Cut,
    /// Between a node of this segment and all others. About 200 fit.
    pub nodes: BTreeMap<NodeId, Cut>,
}

pub(super) type Summary = (Counts, Option<Station>, Strain, super::Load, u64);

/// The supervisor's end. It works whether or not the medium is running.
pub struct Panel {
    path: PathBuf,
    layout: Layout,
    observer: Observer,
}

impl Panel {
    pub fn open(config: &Config) -> Result<Self, Error> {
        let cell = |id| Cell { id, peer: None, bytes: MAX_PAYLOAD as u16 };
        let outgoing = (0..(FIRST_LINK + config.peers.len()) as u32).map(cell).collect();
        let layout = Layout { outgoing, incoming: vec![cell(0)] };
        let observer = Observer::open(&config.panel, &layout)?;
        Ok(Self { path: config.panel.clone(), layout, observer })
    }

    /// For the medium's [pulse](Observer::pulse).
    pub fn into_observer(self) -> Observer {
        self.observer
    }

    pub fn report(&self) -> Report {
        let cells = FIRST_LINK..self.layout.outgoing.len();
        let links = cells.filter_map(|cell| decode(|into| self.observer.read(cell, into)));
        Report { links: links.collect(), ..self.summary() }
    }

    /// The same with no links, which are most of the work.
    pub fn summary(&self) -> Report {
        let summary = decode::<Summary>(|into| self.observer.read(SUMMARY, into));
        let (counts, replaced_by, strain, load, at_ns) = summary.unwrap_or_default();
        Report { counts, replaced_by, strain, load, at_ns, links: Vec::new() }
    }

    /// Replaces all cuts, from the medium's next refresh on.
    pub fn cut(&self, cuts: &Cuts) -> Result<(), Error> {
        let mut buffer = [0; MAX_PAYLOAD];
        let bytes = postcard::to_slice(cuts, &mut buffer).map_err(|_| Error::TooManyCuts)?;
        let mut side = MediumSide::open(&self.path, &self.layout)?;
        side.deliver(side.incoming(CUTS), bytes);
        Ok(())
    }
}

/// The medium's end.
pub struct Display(NodeSide);

impl Display {
    /// Also gives the counts that the last medium left.
    pub fn open(config: &Config) -> Result<(Self, Counts), Error> {
        let panel = Panel::open(config)?;
        Ok((Self(NodeSide::open(&panel.path, &panel.layout)?), panel.report().counts))
    }

    pub fn show_summary(&mut self, summary: Summary) {
        self.0.beat();
        self.write(SUMMARY, &summary);
    }

    /// `position` is the peer's in the configuration.
    pub fn show_link(&mut self, position: usize, link: LinkReport) {
        self.write(FIRST_LINK + position, &link);
    }

    pub fn is_intact(&self) -> bool {
        self.0.is_intact()
    }

    pub fn new_cuts(&mut self) -> Option<Cuts> {
        self.0.changed(CUTS).then(|| decode(|into| self.0.read(CUTS, into)))?
    }

    fn write<T: Serialize>(&mut self, cell: usize, value: &T) {
        let mut buffer = [0; MAX_PAYLOAD];
        self.0.write(cell, postcard::to_slice(value, &mut buffer).expect("a report fits a cell"));
    }
}

fn decode<T: DeserializeOwned>(read: impl FnOnce(&mut [u8]) -> usize) -> Option<T> {
    let mut buffer = [0; MAX_PAYLOAD];
    let length = read(&mut buffer);
    postcard::from_bytes(&buffer[..length]).ok()
}
