//! The streams that a channel listens to, and what it writes to their lamps.
//!
//! [`Lamp`] decides that.

use super::agenda::Agenda;
use super::protocol::field::{Lamp, Role, Saved, Turn, Wiring, sample_outputs};
use super::signals::Entry;
use super::ties::Tie;
use super::{Channel, SIDE, shape};
use crate::catalogue::Signal;
use crate::driver::Names;
use crate::lamps::{News, fallback};
use crate::{Error, Output, Stream, Tenure};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;

/// A lead that is about to end is looked at so much earlier. A lamp counts one that is renewed later as having lapsed.
const RENEWAL: Duration = Duration::from_millis(10);

/// So that a driver's work follows its own streams, and not the machine's.
#[derive(Default)]
pub(crate) struct Followed {
    streams: Vec<usize>,
    pub agenda: Agenda,
    /// Whether none of its ports has a bell to ring.
    pub has_rung: bool,
    has_no_lamps: bool,
    is_pulse_withheld: bool,
    /// How many of the streams have been found fit for a handover.
    checked: usize,
    pub ties: Vec<Tie>,
    /// The margin with which it last asked what was due.
    margin: Duration,
    /// How many starts of the host it has joined.
    starts: u64,
    /// The streams that the last sample has looked at.
    sampled: Vec<usize>,
    /// Those that have been told since the last report.
    unreported: Vec<usize>,
}

pub(crate) struct Listener {
    pub lamp: Lamp,
    told: Told,
    pub tie: Option<usize>,
    /// Where its lamp is, if the program has said so.
    wiring: Option<Wiring>,
    /// The epoch for which it has been written, until the other host may count on that.
    unreported: Option<u64>,
    reported: Option<u64>,
    /// Whether what it last wrote was live.
    is_lit: bool,
    /// When it fell, unless it has been lit since.
    fell: Option<Duration>,
    contest: Contest,
}

impl Listener {
    /// When time alone may next give it something to tell. That is `now` in the middle of a handover.
    fn steady_until(&self, now: Duration) -> Duration {
        let Self { lamp, contest, .. } = self;
        let leads_until = lamp.tenure(now).leads_until;
        let renewal = leads_until.saturating_sub(RENEWAL);
        match (self.told, lamp.turn(), lamp.value(now).and_then(|it| it.born)) {
            (Told::Live, Turn::Own, Some(born)) => renewal.min(born + lamp.max_age()),
            (Told::NotLive(_), Turn::Own, None) if contest.told >= contest.until => renewal,
            (Told::Other | Told::Parted, Turn::Own | Turn::Other, None) if now >= leads_until => {
                Duration::MAX
            }
            _ => now,
        }
    }
}

/// After a takeover, the other host's program may still write a value until that is too old, and is
/// then told to leave the lamp. So the safe value is told again until then.
#[derive(Clone, Copy, Default)]
struct Contest {
    epoch: u64,
    until: Duration,
    told: Duration,
}

impl Contest {
    const PERIOD: Duration = Duration::from_millis(100);

    fn is_due(self, now: Duration) -> bool {
        self.told < self.until && now >= self.told + Self::PERIOD
    }
}

/// What `poll` last said of a stream.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Told {
    Nothing,
    Live,
    /// With the safe value, which a start may alter.
    NotLive(Option<u64>),
    /// The same, by an instance that is not known to lead. The next call hands the lamp over.
    Parting,
    Parted,
    /// That the lamp is the other host's.
    Other,
}

impl Channel {
    pub fn has_stream(&self, name: &str) -> bool {
        self.streams.get(name).is_some()
    }

    pub fn listen(&mut self, name: &str) -> Result<Stream, Error> {
        self.follow(self.streams.find(name)?)
    }

    pub fn listen_to_all(&mut self, pattern: &str) -> Result<Vec<Stream>, Error> {
        self.streams.matching(pattern)?.into_iter().map(|number| self.follow(number)).collect()
    }

    pub fn only_watch(&mut self) {
        self.followed.has_no_lamps = true;
    }

    pub fn wire(&mut self, Stream(number): Stream, place: impl Hash) -> Result<(), Error> {
        let (listener, signal) = parts(&mut self.streams.entries[number]);
        let new = Wiring::of_place(hash((&signal.column.name, place)));
        listener.wiring = Some(listener.wiring.into_iter().chain([new]).sum());
        self.join(number)
    }

    pub fn catalogue(&self) -> &crate::catalogue::Catalogue {
        self.host.catalogue()
    }

    pub fn max_age(&self) -> Duration {
        Duration::from_millis(self.host.catalogue().max_age_ms)
    }

    pub fn sample(&mut self) -> Result<(), Error> {
        self.sample_each(true, |_, _| {})
    }

    pub(crate) fn agenda(&self) -> &Agenda {
        &self.followed.agenda
    }

    pub fn due(&mut self, Stream(number): Stream, margin: Duration) -> Option<Output> {
        self.followed.margin = margin;
        let (listener, signal) = parts(&mut self.streams.entries[number]);
        due(&mut listener.lamp, signal, SIDE.now(), margin)
    }

    pub fn tenure(&self, Stream(number): Stream) -> Tenure {
        let listener = self.streams.entries[number].state.as_ref().expect(GIVEN_OUT);
        let tenure = listener.lamp.tenure(SIDE.now());
        Tenure { repeats: tenure.repeats, leads_until: tenure.leads_until }
    }

    pub fn starts(&self) -> u64 {
        self.followed.starts
    }

    pub fn acknowledge(&mut self, stream: Stream, output: Output) {
        self.note_shown(stream, output);
        self.report(stream);
    }

    fn note_shown(&mut self, Stream(number): Stream, output: Output) {
        let Entry { state, places, .. } = &mut self.streams.entries[number];
        let listener = state.as_mut().expect(GIVEN_OUT);
        listener.unreported =
            listener.lamp.acknowledge(output.bits()).filter(|&it| listener.reported != Some(it));
        let was_lit =
            std::mem::replace(&mut listener.is_lit, matches!(output, Output::Live { .. }));
        if listener.is_lit {
            listener.fell = None;
        } else if let (true, Some(&(port, place))) = (was_lit, places.first()) {
            let unrung = &mut self.links[port].unrung;
            (unrung.falls, self.followed.has_rung) = (unrung.falls + 1, false);
            unrung.latest.push((place, *listener.fell.insert(SIDE.now())));
        }
    }

    fn report(&mut self, Stream(number): Stream) {
        let Entry { state, places, .. } = &mut self.streams.entries[number];
        let Listener { unreported, reported, .. } = state.as_mut().expect(GIVEN_OUT);
        let Some(epoch) = unreported.take() else { return };
        *reported = Some(epoch);
        if let [(port, place)] = places[..] {
            self.links[port].pulse.iter_mut().for_each(|pulse| pulse.note_written(place, epoch));
            self.followed.agenda.look_by(Some(port), Duration::ZERO);
        }
    }

    pub(crate) fn report_told(&mut self) {
        while let Some(number) = self.followed.unreported.pop() {
            self.report(Stream(number));
        }
    }

    pub fn put_out(&mut self) {
        // It is only to learn whose they are, and an error may be why the driver ends.
        let _ = self.sample();
        let now = SIDE.now();
        for &number in &self.followed.streams {
            parts(&mut self.streams.entries[number]).0.lamp.put_out(now);
        }
    }

    pub fn output(&self, Stream(number): Stream) -> Output {
        let entry = &self.streams.entries[number];
        judge(&entry.state.as_ref().expect(GIVEN_OUT).lamp, &entry.signal, SIDE.now())
    }

    pub fn stands_by(&self, Stream(number): Stream) -> bool {
        let listener = self.streams.entries[number].state.as_ref().expect(GIVEN_OUT);
        matches!(listener.told, Told::Nothing | Told::Parted | Told::Other)
    }

    pub(crate) fn withhold_pulse(&mut self, is_withheld: bool) {
        self.followed.is_pulse_withheld = is_withheld;
    }

    pub(crate) fn tell(&mut self) -> Result<Vec<News>, Error> {
        let mut news = Vec::new();
        self.sample_each(!self.followed.ties.is_empty(), |stream, output| {
            news.push(News { stream, output: Some(output), stands_by: false });
        })?;
        if self.followed.sampled.is_empty() {
            return Ok(news);
        }
        let now = SIDE.now();
        for index in 0..self.followed.sampled.len() {
            let stream = Stream(self.followed.sampled[index]);
            let (Listener { lamp, told, contest, .. }, signal) =
                parts(&mut self.streams.entries[stream.0]);
            let due = due(lamp, signal, now, Duration::ZERO);
            let (next, output) = match (due, lamp.turn(), *told) {
                (Some(Output::Live { .. }), ..) => (Told::Live, due),
                (Some(safe), ..) if lamp.leads(now) => (Told::NotLive(safe.bits()), due),
                (Some(_), ..) => (Told::Parting, due),
                (None, Turn::Other, _) => (Told::Other, None),
                (None, Turn::Own, Told::Parting) => (Told::Parted, Some(fallback(signal))),
                (None, Turn::Own, Told::Live) if lamp.value(now).is_some() => continue,
                // The device has the safe value already.
                (None, Turn::Own, Told::Live | Told::NotLive(_)) => (Told::Other, None),
                (None, ..) => continue,
            };
            let is_repeated = matches!(next, Told::NotLive(_)) && contest.is_due(now);
            if std::mem::replace(told, next) != next || is_repeated {
                contest.told = now;
                news.push(News {
                    stream,
                    output,
                    stands_by: matches!(next, Told::Parted | Told::Other),
                });
            }
            if let Some(output) = due {
                let was_listed = self.is_unreported(stream);
                self.note_shown(stream, output);
                if !was_listed && self.is_unreported(stream) {
                    self.followed.unreported.push(stream.0);
                }
            }
        }
        for &number in &self.followed.sampled {
            let Entry { state, places, .. } = &self.streams.entries[number];
            let until = state.as_ref().expect(GIVEN_OUT).steady_until(now);
            self.followed.agenda.look_by(places.first().map(|it| it.0), until);
        }
        Ok(news)
    }

    fn is_unreported(&self, Stream(number): Stream) -> bool {
        self.streams.entries[number].state.as_ref().is_some_and(|it| it.unreported.is_some())
    }

    pub(crate) fn farewell(&mut self, stream: Stream, is_owed: bool) -> News {
        let due = self.due(stream, Duration::ZERO);
        let output = due.or(is_owed.then(|| fallback(self.stream_signal(stream))));
        News { stream, output, stands_by: due.is_none() }
    }

    /// `hear` gets each new value of a stream that it has been told to drive. Any other begins with
    /// its latest value. Unless it `takes_all`, it looks only at the ports that are due.
    fn sample_each(
        &mut self,
        takes_all: bool,
        mut hear: impl FnMut(Stream, Output),
    ) -> Result<(), Error> {
        self.check_new_lamps()?;
        self.review()?;
        let began = SIDE.now();
        let ports = self.choose_ports(takes_all, began);
        if ports.is_empty() && self.followed.sampled.is_empty() {
            return Ok(());
        }
        let (max_age, host, streams) = (self.max_age(), &self.host, &mut self.streams);
        for &port in &ports {
            if !self.followed.is_pulse_withheld {
                self.links[port].show_pulse(began, (max_age, self.followed.margin));
            }
            self.links[port].sample_role();
        }
        let now = SIDE.now();
        for &number in &self.followed.sampled {
            let entry = &mut streams.entries[number];
            let (role, place) = match entry.places[..] {
                [] => (Role::default(), 0),
                [(port, place)] if host.port(port).is_paired => {
                    (self.links[port].role(place), place)
                }
                _ => (Role::SOLE, 0),
            };
            let Listener { lamp, contest, .. } = parts(entry).0;
            lamp.follow(role, place, now);
            if role != Role::SOLE && lamp.leads(now) && contest.epoch != role.epoch {
                (contest.epoch, contest.until) = (role.epoch, now + max_age);
            }
        }
        for port in ports {
            let Some(cells) = &mut self.links[port].port else {
                continue;
            };
            sample_outputs(shape(host.port(port)), cells, now, |place, saved| {
                let number = streams.carried[port][place];
                let entry = &mut streams.entries[number];
                let Some(Listener { tie, ref mut lamp, told, .. }) = entry.state else { return };
                // The cell's next values come with those that are held back.
                if tie.is_none()
                    && (lamp.has_had(saved) || told != Told::Nothing && lamp.holds_back(saved, now))
                {
                    return;
                }
                let saved = Saved { bits: entry.to_driver(saved.bits), ..saved };
if SIDE as usize == 0 { crate::lampmark(number, saved.tick, saved.born.map(|b| now.saturating_sub(b))); } // TRACE
                let is_constant = host.port(port).steps[place].is_none();
                let mut take = |(number, saved): (usize, Saved)| {
                    let (Listener { lamp, told, .. }, _) = parts(&mut streams.entries[number]);
                    if lamp.accept(saved, now) && matches!(told, Told::Live | Told::NotLive(_)) {
                        *told = Told::Live;
                        hear(Stream(number), live(lamp, saved));
                    }
                };
                match tie.map(|it| self.followed.ties[it].add(number, saved, is_constant)) {
                    Some(whole) => whole.into_iter().flatten().for_each(take),
                    None => take((number, saved)),
                }
            });
        }
        Ok(())
    }

    /// The ports to sample now, whose streams it lists.
    fn choose_ports(&mut self, takes_all: bool, now: Duration) -> Vec<usize> {
        let Followed { agenda, streams, sampled, .. } = &mut self.followed;
        sampled.clear();
        if takes_all {
            agenda.stir();
        }
        let stirred = (!takes_all).then(|| agenda.take(&self.host, now)).flatten();
        let Some(stirred) = stirred else {
            sampled.extend(&*streams);
            return agenda.ports().into();
        };
        let carried = stirred.iter().flat_map(|&port| &self.streams.carried[port]);
        sampled.extend(carried.filter(|&&it| self.streams.entries[it].state.is_some()));
        stirred
    }

    /// Refuses a lamp that would fall at each handover. Nobody could guess whether the other host's program drives
    /// the same lamp, another, or none.
    fn check_new_lamps(&mut self) -> Result<(), Error> {
        let Followed { streams, checked, has_no_lamps, .. } = &mut self.followed;
        for &number in streams[*checked..].iter().filter(|_| !*has_no_lamps) {
            let Entry { signal, places, state, .. } = &self.streams.entries[number];
            let &[(number, _)] = &places[..] else { continue };
            let port = self.host.port(number);
            if !port.is_paired || signal.safe.is_none() {
                continue;
            } else if state.as_ref().expect(GIVEN_OUT).wiring.is_none() {
                return Err(Error::Unwired(signal.column.name.clone()));
            } else if self.links[number].pulse.is_none() && self.host.scope.names.is_none() {
                // The devices of one gateway end together, so those with a seat show the end of all.
                return Err(Error::TooManyLampDrivers(port.controller.clone()));
            }
        }
        *checked = streams.len();
        Ok(())
    }

    fn follow(&mut self, number: usize) -> Result<Stream, Error> {
        let max_age = self.max_age();
        let entry = &mut self.streams.entries[number];
        if entry.state.is_none() {
            let lamp = Lamp::new(max_age, SIDE.now());
            let (told, fell, contest) = (Told::Nothing, None, Contest::default());
            entry.state = Some(Listener {
                lamp,
                told,
                tie: None,
                wiring: None,
                unreported: None,
                reported: None,
                is_lit: false,
                fell,
                contest,
            });
            self.followed.streams.push(number);
        }
        self.join(number).map(|()| Stream(number))
    }

    fn join(&mut self, number: usize) -> Result<(), Error> {
        self.followed.agenda.stir();
        self.followed.has_rung = false;
        let Entry { signal, places, state, .. } = &mut self.streams.entries[number];
        let Listener { wiring, ref mut reported, .. } = *state.as_mut().expect(GIVEN_OUT);
        *reported = None;
        let is_lamp = signal.safe.is_some() || wiring.is_some();
        // A driver that serves both instances hands nothing over.
        let wiring = wiring.filter(|_| places.len() == 1);
        for &(port, place) in &*places {
            self.followed.agenda.add(port);
            self.links[port].listen(&self.host, port)?;
            if !self.followed.has_no_lamps {
                self.links[port].serve(&self.host, port, place, is_lamp, wiring)?;
            }
        }
        Ok(())
    }

    /// For a new start of the host.
    pub(crate) fn restart_lamps(&mut self, is_same_run: bool) -> Result<(), Error> {
        let max_age = self.max_age();
mark!("d.restart"); // TRACE
        self.followed.starts += 1;
        self.followed.ties.iter_mut().for_each(Tie::clear);
        for &number in &self.followed.streams {
            let (listener, _) = parts(&mut self.streams.entries[number]);
            listener.lamp.restart(max_age, is_same_run);
            (listener.contest.epoch, listener.unreported) = (0, None);
            // The last start may have ended before it heard of the fall.
            let fall = listener.fell.zip(self.streams.entries[number].places.first());
            if let Some((time, &(port, place))) = fall {
                self.links[port].unrung.latest.push((place, time));
            }
        }
        self.followed.streams.clone().into_iter().try_for_each(|number| self.join(number))
    }
}

pub(crate) const GIVEN_OUT: &str = "this driver gave the stream out";

/// The same on every host that runs this build. Any other at worst makes a lamp blink.
fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

pub(crate) fn parts(entry: &mut Entry<Listener>) -> (&mut Listener, &Signal) {
    (entry.state.as_mut().expect(GIVEN_OUT), &entry.signal)
}

fn due(lamp: &mut Lamp, signal: &Signal, now: Duration, margin: Duration) -> Option<Output> {
    let output = judge(lamp, signal, now + margin);
    lamp.begin_write(output.bits(), now).then_some(output)
}

fn live(lamp: &Lamp, saved: Saved) -> Output {
    let born = saved.born.expect("a value of no known age is too old");
    Output::Live { tick: saved.tick, bits: saved.bits, born, until: born + lamp.max_age() }
}

fn judge(lamp: &Lamp, signal: &Signal, time: Duration) -> Output {
    lamp.value(time).map_or(fallback(signal), |saved| live(lamp, saved))
}
