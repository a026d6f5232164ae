//! Whether a host's neighbours go on in its history, by what each has last answered.

use deploy::api::Standpoint;
use deploy::change::Succession;
use std::collections::BTreeMap;

/// The hosts of each zone in which a host has a recorder.
pub type Seats = BTreeMap<u32, [u32; quorum::SEATS]>;

#[derive(Default)]
pub struct Accord(BTreeMap<u32, Answer>);

pub enum Answer {
    /// It has the same plan, or will take this host's word for it.
    Agrees(Standpoint),
    /// It has another, and one of the two lacks a start that the other has noted.
    Disputes(Standpoint),
    /// It takes this host for retired.
    Dismisses,
}

/// One of those that have two seats of a zone and the same plan, if their data are no copies. Two of a
/// zone's recorders decide each change, so one of any two knows of it.
fn majority<'a>(all: impl Iterator<Item = &'a Standpoint>) -> Option<&'a Standpoint> {
    let intact = Vec::from_iter(all.filter(|it| !it.is_put_back));
    intact.iter().enumerate().find_map(|(place, one)| {
        let is_peer =
            |it: &&Standpoint| it.succession == one.succession && !it.zones.is_disjoint(&one.zones);
        intact[..place].iter().any(is_peer).then_some(*one)
    })
}

impl Accord {
    /// `answer` is None if there was none.
    pub fn note(&mut self, neighbour: u32, answer: Option<Answer>) {
        self.0.remove(&neighbour);
        self.0.extend(answer.map(|it| (neighbour, it)));
    }

    fn agreeing(&self) -> impl Iterator<Item = (u32, &Standpoint)> {
        self.0.iter().filter_map(|(&host, answer)| match answer {
            Answer::Agrees(it) => Some((host, it)),
            _ => None,
        })
    }

    pub fn disputing(&self) -> impl Iterator<Item = (u32, &Standpoint)> {
        self.0.iter().filter_map(|(&host, answer)| match answer {
            Answer::Disputes(it) => Some((host, it)),
            _ => None,
        })
    }

    /// The neighbours that know of this succession and of no later one, and whose data are no copies.
    pub fn vouching(
        &self,
        succession: &Option<Succession>,
    ) -> impl Iterator<Item = (u32, &Standpoint)> {
        self.agreeing().filter(move |(_, it)| !it.is_put_back && it.succession == *succession)
    }

    /// Whether those include both peers of each of a host's `seats`, and somebody at least.
    pub fn vouches(&self, succession: &Option<Succession>, seats: &Seats) -> bool {
        let all = Vec::from_iter(self.vouching(succession).map(|it| it.0));
        let has_two = |hosts: &[u32; 3]| hosts.iter().filter(|it| all.contains(it)).count() > 1;
        !all.is_empty() && seats.values().all(has_two)
    }

    /// The history that the railway goes on in, if that is not this host's.
    pub fn overruling(&self) -> Option<&Standpoint> {
        majority(self.disputing().map(|it| it.1))
    }

    /// How many take this host for retired, unless a zone goes on with it.
    pub fn dismissals(&self) -> usize {
        let count = self.0.values().filter(|it| matches!(it, Answer::Dismisses)).count();
        if majority(self.agreeing().map(|it| it.1)).is_some() { 0 } else { count }
    }
}
