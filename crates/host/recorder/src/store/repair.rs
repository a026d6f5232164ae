//! Getting the volumes that a store lacks, and finding those that are damaged.
//!
//! A store keeps its zone's chain, and the chains of earlier plans that it has *inherited*. It also
//! has its peers' heads [examined](super::offers).

use super::Reader;
use super::sealer::Job;
use crate::error::Result;
use quorum::SEATS;
use std::collections::BTreeSet;
use std::mem::take;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;
use volumes::{Error, Inventory, Name, Sources, Volume};

pub struct Repair {
    inherited: Vec<Name>,
    /// Whether the shelf has had the inherited chains and its own, or what is left of them anywhere.
    pub(super) has_all: AtomicBool,
    /// Whether a log has been behind a peer's since the peers were last asked for their heads.
    is_behind: AtomicBool,
    needs: Mutex<Needs>,
    wake: Condvar,
    wake_scrub: Condvar,
}

#[derive(Default)]
struct Needs {
    /// Of the chains that it keeps, until a scrub shows otherwise.
    damaged: BTreeSet<Name>,
    /// Those of them that no source had either.
    lost: BTreeSet<Name>,
    /// The latest of a peer's chain. It may be hours before it has that chain, and what it lacks below
    /// this is no trouble meanwhile.
    peers_floor: u64,
    /// Until it has heard a peer, a store that is not whole cannot tell what they have lost from what they
    /// have dropped since the plan began.
    awaits_floor: bool,
    /// By seat: a head that has yet to be fetched.
    heads: [Option<Name>; SEATS],
    /// By seat: the last head whose chain it has read, and found sound.
    read: [Option<Name>; SEATS],
    /// Whether the peers have yet to hear of this store's head.
    has_news: bool,
    /// A store that is not whole may have taken the place of a damaged one, and of its shelf. So it reads
    /// all of the chains that it inherits.
    unread: Vec<Name>,
    is_scrub_due: bool,
    is_woken: bool,
}

impl Repair {
    pub fn new(inherited: Vec<Name>, is_whole: bool) -> Self {
        let (has_all, is_behind, wake, wake_scrub) = Default::default();
        let unread = if is_whole { Vec::new() } else { inherited.clone() };
        let needs = Needs { awaits_floor: !unread.is_empty(), unread, ..Needs::default() }.into();
        Self { inherited, has_all, is_behind, needs, wake, wake_scrub }
    }

    fn needs(&self) -> MutexGuard<'_, Needs> {
        net::lock(&self.needs)
    }

    fn note(&self, note: impl FnOnce(&mut Needs)) {
        let mut needs = self.needs();
        note(&mut needs);
        needs.is_woken = true;
        self.wake.notify_one();
    }

    pub fn wake(&self) {
        self.note(|_| {});
    }

    pub fn note_damage(&self, name: Name) {
        self.note(|needs| needs.damaged.extend([name]));
    }

    /// It takes no lock, so the committing thread may call it.
    pub fn note_lag(&self) {
        if !self.is_behind.swap(true, Relaxed) {
            self.wake.notify_one();
        }
    }

    pub fn ask_scrub(&self) {
        self.needs().is_scrub_due = true;
        self.wake_scrub.notify_one();
    }

    /// The store has taken a chain that lacks these volumes. If it `has_left` its own for that, some of
    /// the damage that it knows of may be of no concern now.
    pub fn note_adoption(&self, lost: BTreeSet<Name>, has_left: bool) {
        if has_left && !self.needs().damaged.is_empty() {
            self.ask_scrub();
        }
        let mut needs = self.needs();
        needs.damaged.extend(&lost);
        needs.lost.extend(lost);
    }

    pub(super) fn note_peers_floor(&self, floor: u64) {
        let mut needs = self.needs();
        (needs.peers_floor, needs.awaits_floor) = (floor, false);
    }

    pub(super) fn lost(&self) -> BTreeSet<Name> {
        self.needs().lost.clone()
    }

    /// A sentence for the operator, if the shelf lacks anything.
    pub fn trouble(&self) -> Option<String> {
        let needs = Some(self.needs()).filter(|it| !it.awaits_floor)?;
        let last =
            |all: &BTreeSet<Name>| all.last().copied().filter(|it| !it.is_below(needs.peers_floor));
        let lost = last(&needs.lost).map(|name| Error::Lost(name).to_string());
        lost.or_else(|| Some(format!("volume {} is missing or damaged", last(&needs.damaged)?)))
    }
}

impl Reader {
    pub fn head(&self) -> Option<Name> {
        self.mirror().sealed.head.as_ref().map(|head| head.name)
    }

    /// The heads of all that it keeps, and its floor's base.
    pub(super) fn roots(&self) -> impl Iterator<Item = Name> {
        let (floor, base) = (self.floor.tick(), self.mirror().sealed.base());
        let all = self.repair.inherited.iter().copied().chain(self.head()).chain(base);
        all.filter(move |it| !it.is_below(floor))
    }

    pub(super) fn announce_head(&self) {
        self.repair.note(|needs| needs.has_news = true);
    }

    /// Takes note of the head of the peer in `seat`.
    pub fn hear_head(&self, seat: u8, head: Option<Name>) {
        self.repair.note(|needs| {
            needs.heads[usize::from(seat) % SEATS] = head;
            needs.awaits_floor &= head.is_some();
        });
    }

    /// Waits until there is something to repair, or for `limit`. Returns whether it is time to trade
    /// heads with the peers.
    pub fn await_need(&self, limit: Duration) -> bool {
        let waited = self.repair.wake.wait_timeout_while(self.repair.needs(), limit, |it| {
            !it.is_woken && !self.repair.is_behind.load(Relaxed)
        });
        let mut needs = waited.expect("nothing panics with it").0;
        needs.is_woken = false;
        take(&mut needs.has_news) | self.repair.is_behind.swap(false, Relaxed)
    }

    /// Whether a log has skipped entries that its chain lacks.
    pub fn has_gap(&self) -> bool {
        self.mirror().views.iter().any(|view| view.has_gap)
    }

    /// Waits until something calls for a scrub, or for `limit`. Returns whether something has.
    pub fn await_scrub(&self, limit: Duration) -> bool {
        let needs = self.repair.needs();
        let waited = self.repair.wake_scrub.wait_timeout_while(needs, limit, |it| !it.is_scrub_due);
        waited.expect("nothing panics with it").0.is_scrub_due
    }

    /// Takes note of the files that have been deleted since the last call.
    pub fn take_stock(&self, inventory: &mut Inventory) {
        let vanished = inventory.vanished(&self.shelf);
        for name in vanished.into_iter().filter(|it| !it.is_below(self.floor.tick())) {
            self.repair.note_damage(name);
            self.repair.ask_scrub();
        }
    }

    /// Fetches all that it is known to lack. What is out of reach is left for the next call. Returns whether it
    /// has read a peer's chain that it had not.
    pub fn repair(&self, sources: &Sources) -> Result<bool> {
        self.sweep()?;
        let mut needs = self.repair.needs();
        let (heads, unread, read) = (take(&mut needs.heads), take(&mut needs.unread), needs.read);
        drop(needs);
        unread.into_iter().try_for_each(|it| self.read_all(it, sources, &mut |_, _| {}))?;
        self.mend(sources)?;

        let mut offers = Vec::new();
        for (seat, name) in heads.into_iter().enumerate().filter_map(|it| Some((it.0, it.1?))) {
            let offer = self.examine(name, read[seat], sources)?;
            self.repair.needs().awaits_floor = false;
            let Some(offer) = offer else { continue };
            self.repair.needs().read[seat] = offer.lost.is_empty().then_some(name);
            offers.push((seat, offer));
        }
        offers.sort_by_key(|it| it.1.lost.len());
        offers.into_iter().for_each(|(seat, it)| drop(self.jobs.send(Job::Offer(seat, it))));
        Ok(self.repair.needs().read != read)
    }

    fn mend(&self, sources: &Sources) -> Result<()> {
        let missing = Vec::from_iter(self.roots().filter(|&root| !self.shelf.has(root)));
        let (floor, mut needs) = (self.floor.tick(), self.repair.needs());
        needs.damaged.retain(|it| !it.is_below(floor));
        needs.lost.retain(|it| !it.is_below(floor));
        let (damaged, mut has_all) = (needs.damaged.clone(), true);
        drop(needs);
        // A root that has yet to be fetched for the first time is no damage, unless that fails.
        for &name in BTreeSet::from_iter(damaged.iter().chain(&missing)) {
            match self.restore(name, sources, missing.contains(&name))? {
                // No scrub could look beyond it.
                Ok(_) => self.repair.ask_scrub(),
                Err(_) => has_all &= self.repair.needs().lost.contains(&name),
            }
        }
        self.repair.has_all.fetch_or(has_all, Relaxed);
        Ok(())
    }

    /// Secures a volume of a chain that it keeps, and notes how that went. It goes on without any earlier
    /// ones that no source has, or a zone would be a recorder short for ever.
    ///
    /// Unless it has just been met in such a chain, a scrub may find meanwhile that it is in none.
    fn restore(
        &self,
        name: Name,
        sources: &Sources,
        is_met: bool,
    ) -> Result<Result<Volume, Error>> {
        let before = self.repair.lost();
        let mut lost = before.clone();
        let sources = sources.above(self.floor.tick()).pruned_below(self.pruned());
        let outcome = self.secure(name, &sources, &mut lost, true)?;
        let mut needs = self.repair.needs();
        needs.damaged.extend(lost.difference(&before));
        needs.lost.extend(lost.difference(&before));
        if let Err(error) = &outcome {
            needs.damaged.extend(is_met.then_some(name));
            let is_lost = matches!(error, Error::Lost(_)) && needs.damaged.contains(&name);
            needs.lost.extend(is_lost.then_some(name));
        } else {
            needs.damaged.remove(&name);
            needs.lost.remove(&name);
        }
        Ok(outcome)
    }

    /// Reads a volume from the shelf, and fetches it if need be, with what it links to but for the `lost`.
    /// It adds to those if it `may_give_up`. The inner error says why the volume is not here.
    pub(super) fn secure(
        &self,
        name: Name,
        sources: &Sources,
        lost: &mut BTreeSet<Name>,
        may_give_up: bool,
    ) -> Result<Result<Volume, Error>> {
        loop {
            let sources = sources.giving_up(lost.clone());
            match self.shelf.secure(name, &sources, &mut |it| self.usage.add(it)) {
                Err(Error::Lost(link)) if link != name && may_give_up => _ = lost.insert(link),
                Err(error @ Error::File { .. }) => return Err(error.into()),
                outcome => return Ok(outcome),
            }
        }
    }

    /// Reads all that it keeps, and mends what is missing or damaged. `pace` hears each volume's size.
    pub fn scrub(&self, sources: &Sources, mut pace: impl FnMut(usize)) -> Result<()> {
        let mut needs = self.repair.needs();
        needs.is_scrub_due = false;
        let mut unmet = needs.damaged.clone();
        drop(needs);
        self.at_leisure(|| (self.shelf.tidy(), self.measure()))?;
        for root in Vec::from_iter(self.roots()) {
            self.read_all(root, sources, &mut |name, bytes| {
                unmet.remove(&name);
                pace(bytes)
            })?;
        }
        let Needs { damaged, lost, .. } = &mut *self.repair.needs();
        [damaged, lost].into_iter().for_each(|all| all.retain(|it| !unmet.contains(it)));
        Ok(())
    }

    /// `met` hears of each volume of the chain, and how many bytes of it were read.
    fn read_all(
        &self,
        root: Name,
        sources: &Sources,
        met: &mut impl FnMut(Name, usize),
    ) -> Result<()> {
        let mut outcome = Ok(());
        volumes::walk(root, &mut |name, _| {
            if name.is_below(self.floor.tick()) {
                return None;
            }
            // Only clients know how far an earlier plan's chain was pruned, so it takes its copy as it is.
            let is_inherited = self.repair.inherited.contains(&root);
            let own = is_inherited.then(|| self.at_leisure(|| self.shelf.read(name)).ok()?);
            let volume = own.flatten().or_else(|| {
                let restored = self.restore(name, sources, true);
                restored.map_err(|error| outcome = Err(error)).ok()?.ok()
            });
            met(name, volume.as_ref().map_or(0, |it| it.bytes().len()));
            volume
        });
        outcome
    }
}
