//! The streams that a driver listens to, and what it writes to their lamps.
//!
//! [`Lamp`] decides that. A program asks with [`Driver::due`], or is told by [`Driver::poll`].

use crate::catalogue::Signal;
use crate::signals::Entry;
use crate::ties::Tie;
use crate::{Driver, Error, since_boot};
use protocol::field::{Lamp, Role, Saved, Tenure, Turn, Wiring, sample_outputs};
use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;

/// An output stream, for the driver that gave it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Stream(pub(crate) usize);

/// What a lamp may show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    /// A saved value. By [`since_boot`], no reading that it shows was taken before `born`, and it is
    /// too old from `until`.
    Live { tick: u64, bits: u64, born: Duration, until: Duration },
    /// The declared safe value, since the stream has none that is young enough.
    Safe(u64),
    /// The same, for a stream with no safe value.
    Stale,
}

impl Output {
    pub fn bits(self) -> Option<u64> {
        match self {
            Self::Live { bits, .. } | Self::Safe(bits) => Some(bits),
            Self::Stale => None,
        }
    }
}

/// So that a driver's work follows its own streams, and not the machine's.
#[derive(Default)]
pub(crate) struct Followed {
    streams: Vec<usize>,
    pub ports: BTreeSet<usize>,
    has_no_lamps: bool,
    pub ties: Vec<Tie>,
}

pub(crate) struct Listener {
    pub lamp: Lamp,
    told: Told,
    pub tie: Option<usize>,
    /// Where its lamp is, if the program has said so.
    wiring: Option<Wiring>,
    /// The epoch for which it has been written, until the other host may count on that.
    unreported: Option<u64>,
    /// Whether what it last wrote was live.
    is_lit: bool,
    /// When it fell, unless it has been lit since.
    fell: Option<Duration>,
    contest: Contest,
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

/// What a program is told of a stream.
#[derive(Clone, Copy)]
pub(crate) struct News {
    pub stream: Stream,
    /// What to write, if anything.
    pub output: Option<Output>,
    /// Whether to leave the lamp alone after that.
    pub stands_by: bool,
}

impl Driver {
    pub fn has_stream(&self, name: &str) -> bool {
        self.streams.get(name).is_some()
    }

    /// The stream that a misspelt name may have meant.
    pub fn nearest_stream(&self, name: &str) -> trace::Hint {
        self.streams.hint(name)
    }

    /// Starts to follow the stream with exactly this name.
    pub fn listen(&mut self, name: &str) -> Result<Stream, Error> {
        self.follow(self.streams.find(name)?)
    }

    /// Starts to follow the streams that a pattern stands for, as in [`Self::inputs`].
    pub fn listen_to_all(&mut self, pattern: &str) -> Result<Vec<Stream>, Error> {
        self.streams.matching(pattern)?.into_iter().map(|number| self.follow(number)).collect()
    }

    /// For a driver whose values reach no lamp, before it listens. No other then counts on it.
    pub fn only_watch(&mut self) {
        self.followed.has_no_lamps = true;
    }

    /// Names one of the places that show the stream. Only drivers that name the same places take
    /// its lamp over. With none, it gets the safe value once at each handover.
    pub fn wire(&mut self, Stream(number): Stream, place: impl Hash) -> Result<(), Error> {
        let (listener, signal) = parts(&mut self.streams.entries[number]);
        let new = Wiring::of_place(hash((&signal.column.name, place)));
        listener.wiring = Some(listener.wiring.into_iter().chain([new]).sum());
        self.join(number)
    }

    /// Whether no driver but this one takes turns at the stream's lamp, as far as this host can tell.
    /// One that a change has dropped may have moved to another host.
    pub fn is_sole(&self, Stream(number): Stream) -> bool {
        match self.streams.entries[number].places[..] {
            [] => false,
            [(port, _)] => !self.host.port(port).is_paired,
            _ => true,
        }
    }

    /// The controller that saves it, unless a change has dropped it.
    pub fn stream_controller(&self, Stream(number): Stream) -> Option<&str> {
        let &(port, _) = self.streams.entries[number].places.first()?;
        Some(&self.host.port(port).controller)
    }

    /// The run's `--max-age-ms`.
    pub fn max_age(&self) -> Duration {
        Duration::from_millis(self.host.catalogue().max_age_ms)
    }

    /// How old the stream's latest value gets in calm running, by the plan. Zero if that is not known.
    pub fn planned_age(&self, Stream(number): Stream) -> Duration {
        let place = self.streams.entries[number].places.first();
        Duration::from_millis(place.map_or(0, |&(port, place)| self.host.port(port).ages_ms[place]))
    }

    pub fn stream_signal(&self, Stream(number): Stream) -> &Signal {
        &self.streams.entries[number].signal
    }

    /// Takes in what the controllers have saved.
    pub fn sample(&mut self) -> Result<(), Error> {
        self.sample_each(|_, _| {})
    }

    /// What to write to the stream's lamp now, as of the last [`Self::sample`]. None means that the
    /// lamp must be left alone, as while the other host drives it. A value that would be too old
    /// before it can be replaced, `margin` from now, gives way to the safe one.
    pub fn due(&mut self, Stream(number): Stream, margin: Duration) -> Option<Output> {
        let (listener, signal) = parts(&mut self.streams.entries[number]);
        due(&mut listener.lamp, signal, since_boot(), margin)
    }

    /// The same for the [parts](Self::tie) of one lamp, all of which are due if any is. One that
    /// `is_owed` a write although it was acknowledged stays due, until it is another host's.
    pub fn due_together(
        &mut self,
        streams: &[Stream],
        margin: Duration,
        is_owed: bool,
    ) -> Option<Vec<Output>> {
        let (now, mut is_due) = (since_boot(), false);
        let outputs = Vec::from_iter(streams.iter().map(|&Stream(number)| {
            let (Listener { lamp, .. }, signal) = parts(&mut self.streams.entries[number]);
            is_due |= due(lamp, signal, now, margin).is_some() || is_owed && lamp.is_counted_on();
            judge(lamp, signal, now + margin)
        }));
        is_due.then_some(outputs)
    }

    /// For a lamp of several parts, of which one may fail while the others have what is [due](Self::due).
    pub fn tenure(&self, Stream(number): Stream) -> Tenure {
        self.streams.entries[number].state.as_ref().expect(GIVEN_OUT).lamp.tenure(since_boot())
    }

    /// Says that the lamp shows what was [due](Self::due). Until then that stays due, and the other
    /// host's driver does not count on this one.
    pub fn acknowledge(&mut self, stream: Stream, output: Output) -> Result<(), Error> {
        self.note_shown(stream, output);
        self.report(stream);
        Ok(())
    }

    fn note_shown(&mut self, Stream(number): Stream, output: Output) {
        let Entry { state, places, .. } = &mut self.streams.entries[number];
        let listener = state.as_mut().expect(GIVEN_OUT);
        listener.unreported = listener.lamp.acknowledge(output.bits());
        let was_lit =
            std::mem::replace(&mut listener.is_lit, matches!(output, Output::Live { .. }));
        if listener.is_lit {
            listener.fell = None;
        } else if let (true, Some(&(port, place))) = (was_lit, places.first()) {
            let unrung = &mut self.links[port].unrung;
            unrung.falls += 1;
            unrung.latest.push((place, *listener.fell.insert(since_boot())));
        }
    }

    fn report(&mut self, Stream(number): Stream) {
        let Entry { state, places, .. } = &mut self.streams.entries[number];
        let epoch = state.as_mut().expect(GIVEN_OUT).unreported.take();
        if let (Some(epoch), &[(port, place)]) = (epoch, &places[..]) {
            self.links[port].pulse.iter_mut().for_each(|pulse| pulse.note_written(place, epoch));
        }
    }

    /// Lets the other host count on all that the program has been [told](Self::tell).
    pub(crate) fn report_told(&mut self) {
        (0..self.followed.streams.len())
            .for_each(|it| self.report(Stream(self.followed.streams[it])));
    }

    /// For a driver that ends: the safe value is [due](Self::due) on each lamp that is its own.
    pub fn put_out(&mut self) {
        // It is only to learn whose they are, and an error may be why the driver ends.
        let _ = self.sample();
        let now = since_boot();
        for &number in &self.followed.streams {
            parts(&mut self.streams.entries[number]).0.lamp.put_out(now);
        }
    }

    /// [`Self::sample`], for a program that writes whatever it is told. `hear` gets each new value
    /// that is young enough, and once, as soon as a stream's last such value is too old, what stands
    /// in for it, which is repeated for a while after a takeover. It gets nothing for a lamp that the other host drives.
    pub fn poll(&mut self, mut hear: impl FnMut(Stream, Output)) -> Result<(), Error> {
        self.tell(|news| {
            if let News { stream, output: Some(output), stands_by: false } = news {
                hear(stream, output);
            }
        })?;
        self.report_told();
        Ok(())
    }

    /// What a lamp may show at this moment, of the values that have been taken in.
    pub fn output(&self, Stream(number): Stream) -> Output {
        let entry = &self.streams.entries[number];
        judge(&entry.state.as_ref().expect(GIVEN_OUT).lamp, &entry.signal, since_boot())
    }

    /// Whether the stream's lamp must be left alone, as of the last [`Self::poll`].
    pub fn stands_by(&self, Stream(number): Stream) -> bool {
        let listener = self.streams.entries[number].state.as_ref().expect(GIVEN_OUT);
        matches!(listener.told, Told::Nothing | Told::Parted | Told::Other)
    }

    pub(crate) fn tell(&mut self, mut hear: impl FnMut(News)) -> Result<(), Error> {
        self.sample_each(|stream, output| {
            hear(News { stream, output: Some(output), stands_by: false });
        })?;
        let mut now = since_boot();
        for index in 0..self.followed.streams.len() {
            let stream = Stream(self.followed.streams[index]);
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
                hear(News {
                    stream,
                    output,
                    stands_by: matches!(next, Told::Parted | Told::Other),
                });
                now = since_boot();
            }
            due.into_iter().for_each(|output| self.note_shown(stream, output));
        }
        Ok(())
    }

    /// The last word on a stream, after [`Self::put_out`]. It `is_owed` a value if one that it was told is lost.
    pub(crate) fn farewell(&mut self, stream: Stream, is_owed: bool) -> News {
        let due = self.due(stream, Duration::ZERO);
        let output = due.or(is_owed.then(|| fallback(self.stream_signal(stream))));
        News { stream, output, stands_by: due.is_none() }
    }

    /// `hear` gets each new value of a stream that it has been told to drive. Any other begins with
    /// its latest value.
    fn sample_each(&mut self, mut hear: impl FnMut(Stream, Output)) -> Result<(), Error> {
        self.review()?;
        let (max_age, host, streams) = (self.max_age(), &self.host, &mut self.streams);
        for &port in &self.followed.ports {
            self.links[port].exchange_pulse(since_boot(), max_age);
        }
        let now = since_boot();
        for &number in &self.followed.streams {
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
        for &port in &self.followed.ports {
            let Some(cells) = &mut self.links[port].port else {
                continue;
            };
            sample_outputs(host.port(port).shape(), cells, |place, saved| {
                let number = streams.carried[port][place];
                let entry = &mut streams.entries[number];
                let saved = Saved { bits: entry.to_driver(saved.bits), ..saved };
                let Some(Listener { tie, .. }) = entry.state else { return };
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

    fn follow(&mut self, number: usize) -> Result<Stream, Error> {
        let max_age = self.max_age();
        let entry = &mut self.streams.entries[number];
        if entry.state.is_none() {
            let lamp = Lamp::new(max_age, since_boot());
            let (told, fell, contest) = (Told::Nothing, None, Contest::default());
            entry.state = Some(Listener {
                lamp,
                told,
                tie: None,
                wiring: None,
                unreported: None,
                is_lit: false,
                fell,
                contest,
            });
            self.followed.streams.push(number);
        }
        self.join(number).map(|()| Stream(number))
    }

    fn join(&mut self, number: usize) -> Result<(), Error> {
        let Entry { signal, places, state, .. } = &self.streams.entries[number];
        // One that serves both instances hands nothing over.
        let wiring = state.as_ref().expect(GIVEN_OUT).wiring.filter(|_| places.len() == 1);
        for &(port, place) in places {
            self.followed.ports.insert(port);
            self.links[port].listen(&self.host, port)?;
            if !self.followed.has_no_lamps {
                self.links[port].serve(&self.host, port, place, signal.safe.is_some(), wiring)?;
            }
        }
        Ok(())
    }

    /// For a new start of the host.
    pub(crate) fn restart_lamps(&mut self, is_same_run: bool) -> Result<(), Error> {
        let max_age = self.max_age();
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

pub(crate) fn fallback(signal: &Signal) -> Output {
    signal.safe.map_or(Output::Stale, Output::Safe)
}
