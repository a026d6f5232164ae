//! The roll call, by which a host that has just started learns that its logs are not old.
//!
//! If a zone's hosts are all put back from backups, only controllers elsewhere know that its sensors
//! have been read further. So a boot with no witness of its own stands still until it knows, for each
//! sensor, how many rows anything anywhere has been made from.
//!
//! Each mirror tells its producer how many of its rows are *used*, by its readers or through them.
//! A controller that has been through a roll call knows that at once. Those that have not, and are
//! linked, need to learn when their counts have stopped rising, round cycles too. They do it by a
//! wave, which spreads from one of them, and comes back to it along the way that it went:
//!
//! ```text
//!   A ---Call--> B ---Call--> C       C has been through a roll call
//!   A <-Counted- B <-Answer-- C
//!   A -Dismiss-> B
//! ```
//!
//! One whose counts rise begins a higher wave. So when a wave comes back, each in it has heard the
//! final counts of all its neighbours. One whose log lacks used rows holds every wave up.

mod word;

pub use word::Word;

use crate::controller::Standing;
use crate::engine::Engine;
use crate::health::Hold;
use crate::image::ControllerImage;
use crate::link::Links;
use crate::ring::Tick;
use port::bytes::{Put, Take};
use port::{Cell, MAX_PAYLOAD, NodeId, Port};
use std::ops::Range;
use word::{Kind, Wave};

#[derive(Clone, Debug)]
pub struct RollCall {
    state: State,
    /// How many of `words` are there.
    spoken: usize,
    controller: u32,
    nonce: u64,
    neighbours: Box<[Neighbour]>,
    /// For each incoming link, its latest sample if that is a word.
    words: Box<[Option<Word>]>,
    /// For each incoming link, whether it has had a word in this boot.
    was_heard: Box<[bool]>,
    /// Whether one has had its first since the last step. It may date from an earlier boot of ours.
    has_new_voice: bool,
    /// For each outgoing link, whether it holds a word.
    is_taken: Box<[bool]>,
    /// For each buffer, how many of its rows are known to be used.
    used: Box<[Tick]>,
    scratch: Vec<u8>,
}

#[derive(Clone, Debug)]
struct Neighbour {
    controller: u32,
    /// Positions in the lists of [`Links`].
    incoming: Range<usize>,
    outgoing: Range<usize>,
}

#[derive(Clone, Copy, Debug)]
enum State {
    /// It runs on a witness's word. That does not say what others have used through it, so it joins
    /// a roll call that reaches it.
    Excused,
    Calling(Call),
    /// With the wave that ended its roll call. A run begins with every controller here.
    Through(Wave),
}

#[derive(Clone, Copy, Debug)]
struct Call {
    wave: Wave,
    /// The neighbour that it has the wave from, unless it began the wave.
    leader: Option<usize>,
    hold: Option<Hold>,
}

impl Call {
    const NONE: Self = Self { wave: Wave::NONE, leader: None, hold: Some(Hold::OldLog) };
}

impl RollCall {
    pub fn new(image: &ControllerImage, nonce: u64, standing: Standing) -> Self {
        let Links { incoming, outgoing } = &image.links;
        let peer = |cells: &[Cell], cell: usize| match cells[cell].peer {
            Some(NodeId::Controller(controller)) => controller,
            _ => unreachable!("a link joins two controllers"),
        };
        // Both lists are in the order of their peers, and every link has cells both ways.
        let from = Vec::from_iter(incoming.iter().map(|it| peer(&image.layout.incoming, it.cell)));
        let to = Vec::from_iter(outgoing.iter().map(|it| peer(&image.layout.outgoing, it.cell)));
        let neighbour = |cells: &[u32]| {
            let controller = cells[0];
            let among = |peers: &[u32]| {
                peers.partition_point(|&it| it < controller)
                    ..peers.partition_point(|&it| it <= controller)
            };
            Neighbour { controller, incoming: among(&from), outgoing: among(&to) }
        };
        Self {
            state: match standing {
                Standing::Doubtful => State::Calling(Call::NONE),
                Standing::New => State::Through(Wave::NONE),
                Standing::Cleared => State::Excused,
            },
            spoken: 0,
            controller: image.controller,
            nonce,
            neighbours: from.chunk_by(PartialEq::eq).map(neighbour).collect(),
            words: vec![None; incoming.len()].into(),
            was_heard: vec![false; incoming.len()].into(),
            has_new_voice: true,
            is_taken: vec![false; outgoing.len()].into(),
            used: vec![0; image.program.buffers.len()].into(),
            scratch: Vec::with_capacity(MAX_PAYLOAD),
        }
    }

    /// Whether the controller must take no row, fire nothing and show only words.
    #[inline]
    pub fn is_calling(&self) -> bool {
        matches!(self.state, State::Calling(_))
    }

    pub fn hold(&self) -> Option<Hold> {
        let State::Calling(Call { hold, leader, .. }) = self.state else { return None };
        hold.or_else(|| Some(Hold::Awaits(self.neighbours[leader?].controller)))
    }

    /// Whether the outgoing link holds a word at this trigger.
    #[inline(always)]
    pub fn has_taken(&self, link: usize) -> bool {
        self.spoken > 0 && self.is_taken[link]
    }

    /// Takes a sample that is a word. `exports` has the buffer of each count in it.
    #[cold]
    pub fn hear(
        &mut self,
        link: usize,
        mut payload: &[u8],
        exports: impl Iterator<Item = usize>,
    ) -> Option<()> {
        self.spoken += usize::from(self.words[link].replace(Word::take(&mut payload)?).is_none());
        self.has_new_voice |= !std::mem::replace(&mut self.was_heard[link], true);
        for buffer in exports {
            self.used[buffer] = self.used[buffer].max(payload.number()?);
        }
        Some(())
    }

    /// Takes note of a sample that is no word.
    #[inline(always)]
    pub fn hear_rows(&mut self, link: usize) {
        if self.spoken > 0 {
            self.spoken -= usize::from(self.words[link].take().is_some());
        }
    }

    /// Call it once a trigger, after sampling.
    #[inline]
    pub fn step(&mut self, engine: &Engine) {
        self.state = match self.state {
            State::Excused if self.spoken > 0 && self.highest_call().is_some() => {
                self.call(Call::NONE, engine)
            }
            State::Calling(call) => self.call(call, engine),
            _ => return,
        };
    }

    /// The highest wave that a neighbour is in, and that neighbour.
    fn highest_call(&self) -> Option<(Wave, usize)> {
        let calls = self.neighbours.iter().enumerate().flat_map(|(at, neighbour)| {
            self.words_of(neighbour)
                .flatten()
                .filter(|it| it.kind.asks())
                .map(move |it| (it.wave, at))
        });
        calls.max()
    }

    fn words_of(&self, neighbour: &Neighbour) -> impl Iterator<Item = Option<Word>> + Clone {
        self.words[neighbour.incoming.clone()].iter().copied()
    }

    #[cold]
    fn call(&mut self, mut call: Call, engine: &Engine) -> State {
        let has_risen = engine.count_used(&mut self.used);
        let says = |kind, wave| move |word: Option<Word>| word == Some(Word { wave, kind });
        let is_dismissed = self.words.iter().copied().any(says(Kind::Dismiss, call.wave));
        if is_dismissed && call.hold.is_none() {
            return State::Through(call.wave);
        }
        let is_void = match self.highest_call().filter(|&(wave, _)| wave > call.wave) {
            Some((wave, leader)) => {
                (call.wave, call.leader) = (wave, Some(leader));
                // An earlier boot of ours began it, and nobody waits for it to come back.
                wave.is_from(self.controller)
            }
            None => {
                let has_left = |leader: usize| {
                    self.words_of(&self.neighbours[leader]).any(says(Kind::Answer, call.wave))
                };
                has_risen || is_dismissed || call.leader.is_some_and(has_left)
            }
        };
        if std::mem::take(&mut self.has_new_voice) || is_void {
            let highest = self.words.iter().flatten().map(|it| it.wave).fold(call.wave, Wave::max);
            (call.wave, call.leader) = (highest.next(self.controller, self.nonce), None);
        }
        let is_counted = |word: Option<Word>| {
            word.is_some_and(|word| word.wave == call.wave && word.kind != Kind::Follow)
        };
        let awaited = self.neighbours.iter().find(|it| !self.words_of(it).all(is_counted));
        call.hold = match engine.has_logged(&self.used) {
            true => awaited.map(|it| Hold::Awaits(it.controller)),
            false => Some(Hold::OldLog),
        };
        match call {
            Call { wave, leader: None, hold: None } => State::Through(wave),
            _ => State::Calling(call),
        }
    }

    /// Call it once a trigger, after the last row is taken and before the other links are shown.
    #[inline]
    pub fn show(&mut self, links: &Links, engine: &Engine, port: &mut impl Port) {
        if !self.is_calling() {
            if self.spoken == 0 {
                return;
            }
            engine.count_used(&mut self.used);
        }
        for (at, neighbour) in self.neighbours.iter().enumerate() {
            let word = self.word_for(at);
            for link in neighbour.outgoing.clone() {
                self.is_taken[link] = word.is_some();
                let (Some(word), link) = (word, &links.outgoing[link]) else { continue };
                self.scratch.clear();
                word.put(&mut self.scratch);
                link.acks.iter().for_each(|&mirror| self.scratch.put(self.used[mirror]));
                port.show(link.cell, &self.scratch);
            }
        }
    }

    fn word_for(&self, neighbour: usize) -> Option<Word> {
        Some(match self.state {
            State::Excused => return None,
            State::Calling(Call { wave, leader, hold }) => match hold {
                _ if leader != Some(neighbour) => Word { wave, kind: Kind::Call },
                Some(_) => Word { wave, kind: Kind::Follow },
                None => Word { wave, kind: Kind::Counted },
            },
            // A cell without a call may hold rows from before the restore, which we could yet take.
            State::Through(own) => {
                let words = self.words_of(&self.neighbours[neighbour]);
                let wave =
                    words.map(|it| it.filter(|it| it.kind.asks()).map(|it| it.wave)).min()??;
                Word { wave, kind: if wave == own { Kind::Dismiss } else { Kind::Answer } }
            }
        })
    }
}
