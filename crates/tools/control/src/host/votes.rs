//! Whether a host's neighbours go on in its history, by what each has last answered.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use deploy::api::View;
use deploy::change::Succession;
use quorum::SEATS;

#[derive(Default)]
pub struct Votes(BTreeMap<u32, Vote>);

pub enum Vote {
    /// It has the same plan, or will take this host's word for it.
    Agrees(View),
    /// It has another, and one of the two lacks a start that the other has noted.
    Disputes(View),
    /// It takes this host for retired.
    Dismisses,
}

/// One of two hosts that have seats in one zone and the same plan, if their data are no copies. Two of a
/// zone's recorders decide each change, so one of any two knows of it.
fn majority<'a>(all: impl Iterator<Item = (u32, &'a View)>) -> Option<&'a View> {
    let intact = Vec::from_iter(all.map(|it| it.1).filter(|it| !it.is_put_back));
    intact.iter().enumerate().find_map(|(place, one)| {
        let is_peer =
            |it: &&View| it.succession == one.succession && !it.zones.is_disjoint(&one.zones);
        intact[..place].iter().any(is_peer).then_some(*one)
    })
}

impl Votes {
    /// `vote` is None if there was no answer.
    pub fn note(&mut self, neighbour: u32, vote: Option<Vote>) {
        self.0.remove(&neighbour);
        self.0.extend(vote.map(|it| (neighbour, it)));
    }

    fn agreeing(&self) -> impl Iterator<Item = (u32, &View)> {
        self.0.iter().filter_map(|(&host, vote)| match vote {
            Vote::Agrees(it) => Some((host, it)),
            _ => None,
        })
    }

    pub fn disputing(&self) -> impl Iterator<Item = (u32, &View)> {
        self.0.iter().filter_map(|(&host, vote)| match vote {
            Vote::Disputes(it) => Some((host, it)),
            _ => None,
        })
    }

    /// The neighbours that know of this succession and of no later one, and whose data are no copies.
    pub fn vouching(&self, succession: &Option<Succession>) -> impl Iterator<Item = (u32, &View)> {
        let is_original = |it: &View| !it.is_put_back || without!(CopiesDoNotVouch);
        self.agreeing().filter(move |(_, it)| is_original(it) && it.succession == *succession)
    }

    /// Whether those include both peers of each of a host's `seats`, and somebody at least.
    pub fn vouch(
        &self,
        succession: &Option<Succession>,
        seats: &BTreeMap<u32, [u32; SEATS]>,
    ) -> bool {
        let all = Vec::from_iter(self.vouching(succession).map(|it| it.0));
        let has_two = |hosts: &[u32; SEATS]| hosts.iter().filter(|it| all.contains(it)).count() > 1;
        !all.is_empty() && seats.values().all(has_two)
    }

    /// The history that the railway goes on in, if that is not this host's.
    pub fn overruling(&self) -> Option<&View> {
        majority(self.disputing())
    }

    /// How many take this host for retired, unless a zone goes on with it.
    pub fn dismissals(&self) -> usize {
        let count = self.0.values().filter(|it| matches!(it, Vote::Dismisses)).count();
        if majority(self.agreeing()).is_some() { 0 } else { count }
    }
}
