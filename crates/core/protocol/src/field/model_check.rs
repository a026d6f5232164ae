//! Runs the real [`Sources`] and [`Ledger`] of one input through every order of events, within bounds.
//!
//! A leader may take any sources that have answered it for live, and may give up or latch nothing at any
//! trigger. Entries that are never committed are triggers that never ran, or whose tick was not taken. The one
//! assumption about time is the skew: when it has passed, each running source has seen all earlier edges.

use super::*;
use std::collections::{HashSet, VecDeque};
use std::hash::{Hash, Hasher};

/// The input is an integer.
const SAFE: u64 = 7;
const CLEAR: u64 = 3;
/// Each state's times are rewritten round this one, which is that of the last change that was heard.
const STIR: Duration = Duration::from_secs(1);
const INSTANT: Duration = Duration::from_nanos(1);

/// What may happen in one run. Each number is also what is left of it in a state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Budget {
    trains: u8,
    /// Deaths, lapses and power cuts.
    outages: u8,
    /// Trains that a sensor misses, and pulses that it invents.
    misreadings: u8,
    /// Leaders that give up although a source might vouch, and restores.
    impatience: u8,
    /// Reports that the network keeps, and may show at any later times.
    delays: u8,
    /// Changes of plan that move no driver.
    changes: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Mode {
    #[default]
    Absent,
    Off,
    Lapsed,
    On,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Driver {
    mode: Mode,
    /// How many of the track's edges have reached it.
    edges: u8,
    watch: Watch,
    /// Whether it has had no outage, and has counted every pulse that any sensor gave.
    is_perfect: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct World {
    left: Budget,
    /// Odd while a train is there.
    edges: u8,
    edges_at_stir: u8,
    edges_at_rise: u8,
    edges_at_clear: u8,
    /// Whether the skew may pass since a train's end, and not since the next one's beginning. That takes several
    /// times the states.
    times_ends: bool,
    now: Duration,
    /// This plan's, and then the new ones of the next.
    drivers: [Driver; 2 * SOURCES],
    delayed: Option<(usize, Report)>,
    own: usize,
    sources: Sources,
    has_answered: [bool; SOURCES],
    /// The trains that had reached each source by its last report that was heard, and by the delayed one.
    reached: [u8; SOURCES + 1],
    ledger: Ledger,
    /// For a change that is staged: whether each source stays. The others give way to any new driver of their number.
    moving: Option<[bool; SOURCES]>,
    pulses: u8,
    /// Pulses that the promise allows beside the trains. One on which sensors disagree may show again.
    spare: u8,
    /// How often that has raised the total.
    repeats: u8,
    /// Whether a train has begun since the last tick with the safe value.
    is_unshown: bool,
    has_broken: bool,
    is_restored: bool,
    /// Whether a change has left a source with no mark.
    is_unmarked: [bool; SOURCES],
    has_misread: bool,
    has_overflowed: bool,
    has_lied: bool,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    Edge,
    See(usize),
    MissTrain(usize),
    Bounce(usize),
    PassSkew,
    /// Only since the last train that was heard of or the last end of one, whichever came first.
    PassFirst,
    Hear(usize),
    Delay(usize),
    HearDelayed,
    Stop(usize, Mode),
    Start(usize, u8),
    /// A dead source's place is taken by a driver of another site, which has counted every train so far.
    Replace(usize),
    Takeover(usize),
    PowerCut,
    Restore,
    Trigger([Life; SOURCES], Patience, bool),
    Switch,
    /// Both sources stay, whether or not their hosts hear of it.
    Change,
    /// A source's absent host loses the input and gets it back, while its driver counts on.
    MissChanges(usize),
}
use Event::*;

fn trains(edges: u8) -> u8 {
    edges.div_ceil(2)
}

impl World {
    fn new(left: Budget, [old, new]: [usize; 2]) -> Self {
        let mut world =
            Self { left, now: STIR, ledger: Ledger::unwatched(SAFE), ..Self::default() };
        for (at, driver) in world.drivers.iter_mut().enumerate() {
            driver.watch = Watch::begin(100 * (1 + at as u64), false);
            if at < old {
                (driver.mode, driver.is_perfect) = (Mode::On, true);
                world.ledger.marks[at] = Some(Mark::new(driver.watch, 0));
            } else if (SOURCES..SOURCES + new).contains(&at) {
                driver.mode = Mode::Off;
            }
        }
        world.moving = (new > 0).then(|| [0, 1].map(|it| it >= new && it < old));
        world
    }

    fn is_on(&self, source: usize) -> bool {
        self.drivers[source].mode == Mode::On
    }

    fn report(&self, source: usize) -> Report {
        Report { watch: self.drivers[source].watch, echo: self.now, scanned: self.now }
    }

    fn hear(&mut self, source: usize, report: Report, reached: u8) {
        let is_taken = self.sources.hear(source, report, &self.ledger, self.now);
        self.has_answered[source] = is_taken && !report.echo.is_zero();
        self.reached[source] = self.reached[source].max(reached * u8::from(is_taken));
        self.note_stir();
    }

    fn note_stir(&mut self) {
        if self.sources.cleared == self.now {
            self.edges_at_clear = self.edges;
        }
        if self.sources.stirred == self.now {
            self.edges_at_stir = self.edges;
        }
        if self.sources.raised == self.now {
            self.edges_at_rise = self.edges;
        }
    }

    fn trigger(&mut self, lives: [Life; SOURCES], patience: Patience, takes_tick: bool) {
        let before = self.ledger;
        let live = (0..SOURCES).filter(|&it| lives[it] == Life::Live);
        let live = Vec::from_iter(live.filter_map(|it| Some((it, self.sources.watch(it)?))));
        let mut verdict = self.sources.judge(&mut self.ledger, lives, self.own, patience);
        let is_vouched = live.iter().any(|&(source, watch)| before.is_unbroken(source, watch));
        if (verdict.has_failed
            || !is_vouched && live.iter().any(|it| self.ledger.is_unbroken(it.0, it.1)))
            && (before.marks != self.ledger.marks
                || is_vouched
                || !before.is_safe && !before.is_broken)
        {
            self.left.impatience =
                self.left.impatience.saturating_sub((patience == Patience::Spent).into());
            // Its own pulse, and any train that has yet to reach the source that is marked.
            let marked =
                (0..SOURCES).filter(|&it| self.ledger.marks[it].is_some_and(Mark::may_vouch));
            self.spare +=
                1 + marked.map(|it| trains(self.edges) - self.reached[it]).max().unwrap_or(0);
            self.has_broken = true;
        }
        if self.sources.count_shown_train(&mut self.ledger, lives, self.now) {
            self.has_lied |= verdict.differs && !self.has_misread && !self.has_broken;
            verdict = self.sources.judge(&mut self.ledger, lives, self.own, patience);
            self.note_stir();
            // A sensor that alone shows a train does so again whenever it has been silent.
            let reached = self.reached[..SOURCES].iter().max().map(|it| it + self.repeats);
            if self.has_misread && Some(self.ledger.total) > reached.map(u64::from) {
                (self.pulses, self.repeats) = (self.pulses.saturating_sub(1), self.repeats + 1);
            }
        }
        verdict.differs |= self.sources.catch_up(&mut self.ledger);
        self.has_overflowed |= verdict.has_overflowed;
        self.has_lied |= verdict.differs && !self.has_misread && !self.has_broken;
        let Some(next) = verdict.next(&self.ledger).filter(|_| takes_tick) else { return };
        let is_safe = next != Next::Reading;
        self.has_lied |=
            next != Next::Substitute && live.iter().all(|it| it.1.reads_safe != is_safe);
        self.pulses += u8::from(is_safe && !self.ledger.is_safe);
        self.is_unshown &= !is_safe;
        self.ledger.latch(if is_safe { SAFE } else { CLEAR });
    }

    fn apply(&mut self, event: Event) {
        self.now += INSTANT;
        match event {
            Edge => {
                self.edges += 1;
                self.left.trains -= self.edges % 2;
                self.is_unshown |= self.edges % 2 == 1;
            }
            See(at) | MissTrain(at) => {
                if self.drivers[at].edges == self.edges {
                    self.apply(Edge);
                }
                let (driver, misses) = (&mut self.drivers[at], matches!(event, MissTrain(_)));
                driver.edges += 1;
                driver.watch.scan(driver.edges % 2 == 1 && !misses);
                if misses {
                    (driver.is_perfect, self.has_misread) = (false, true);
                    (self.left.misreadings, self.spare) =
                        (self.left.misreadings - 1, self.spare + 1);
                }
            }
            Bounce(at) => {
                let reads_safe = self.drivers[at].watch.reads_safe;
                [!reads_safe, reads_safe]
                    .into_iter()
                    .for_each(|it| self.drivers[at].watch.scan(it));
                (0..4).filter(|&it| it != at).for_each(|it| self.drivers[it].is_perfect = false);
                (self.left.misreadings, self.spare) = (self.left.misreadings - 1, self.spare + 2);
                self.has_misread = true;
            }
            PassSkew => self.now += 2 * SKEW,
            PassFirst => self.now += SKEW / 2,
            Hear(source) => {
                self.hear(source, self.report(source), trains(self.drivers[source].edges))
            }
            Delay(source) => {
                self.reached[SOURCES] = trains(self.drivers[source].edges);
                (self.delayed, self.left.delays) =
                    (Some((source, self.report(source))), self.left.delays - 1)
            }
            HearDelayed => {
                self.delayed.into_iter().for_each(|it| self.hear(it.0, it.1, self.reached[SOURCES]))
            }
            Stop(at, mode) => {
                (self.drivers[at].mode, self.drivers[at].is_perfect) = (mode, false);
                self.left.outages -= 1;
            }
            Start(at, edges) => {
                let driver = &mut self.drivers[at];
                match driver.mode {
                    Mode::Off => driver.watch = Watch::begin(driver.watch.boot + 1, edges % 2 == 1),
                    _ => driver.watch.lapses += 1,
                }
                driver.watch.scan(edges % 2 == 1);
                (driver.mode, driver.edges) = (Mode::On, edges);
            }
            Replace(at) => {
                let driver = &mut self.drivers[at];
                let boot = driver.watch.boot + Watch::draw_boot(1, 0);
                let begun = Watch::begin(boot, self.edges % 2 == 1);
                driver.watch = Watch { count: trains(self.edges).into(), ..begun };
                (driver.mode, driver.edges) = (Mode::On, self.edges);
            }
            Takeover(own) => {
                (self.own, self.sources, self.has_answered) = (own, Sources::default(), [false; 2]);
                self.reached[..SOURCES].fill(0);
                for (_, report) in self.delayed.iter_mut() {
                    (report.echo, report.scanned) = Default::default();
                }
            }
            PowerCut => {
                for driver in self.drivers.iter_mut().filter(|it| it.mode != Mode::Absent) {
                    (driver.mode, driver.is_perfect) = (Mode::Off, false);
                }
                self.left.outages -= 1;
                self.apply(Takeover(0));
            }
            Restore => {
                (self.ledger, self.left.impatience) =
                    (Ledger::unwatched(SAFE), self.left.impatience - 1);
                (self.has_broken, self.is_restored) = (true, true);
                self.apply(Takeover(0));
            }
            Trigger(lives, patience, takes_tick) => self.trigger(lives, patience, takes_tick),
            Switch => {
                let stays = self.moving.take().expect("a move is under way");
                self.ledger = self.ledger.carry([0, 1].map(|it| stays[it].then_some(it)));
                self.ledger.is_spare = false;
                for (at, stays) in stays.into_iter().enumerate() {
                    let new = core::mem::take(&mut self.drivers[SOURCES + at]);
                    if !stays {
                        self.drivers[at] = new;
                    }
                }
                self.delayed = None;
                self.apply(Takeover(0));
            }
            Change | MissChanges(_) => {
                let mut kept = [0, 1].map(Some);
                if let MissChanges(at) = event {
                    (kept[at], self.drivers[at].is_perfect) = (None, false);
                    self.is_unmarked[at] = true;
                }
                self.ledger = self.ledger.carry(kept);
                (self.ledger.is_spare, self.delayed) = (false, None);
                self.left.changes -= 1;
                self.apply(Takeover(self.own));
            }
        }
    }

    /// Keeps of each time only how the rules will find it to compare with others.
    fn rewrite_times(&mut self) {
        let (Sources { stirred, raised, cleared, .. }, now) = (self.sources, self.now);
        let cleared = if self.times_ends { cleared } else { stirred };
        let settled = |time: Duration| match time > stirred + SKEW {
            true => STIR + SKEW + INSTANT,
            false => (STIR + SKEW / 2 + INSTANT) * u32::from(time > raised.min(cleared) + SKEW),
        };
        let [first, last] = [STIR - SKEW / 2, STIR];
        (self.sources.raised, self.sources.cleared) =
            if raised <= cleared { (first, last) } else { (last, first) };
        *if raised <= cleared { &mut self.edges_at_clear } else { &mut self.edges_at_rise } =
            self.edges_at_stir;
        for (source, report) in self.delayed.iter_mut().filter(|it| !it.1.echo.is_zero()) {
            let is_later = self.sources.heard[*source].is_none_or(|it| report.echo > it.since);
            (report.echo, report.scanned) =
                (STIR + INSTANT * is_later.into(), settled(report.scanned));
        }
        for heard in self.sources.heard.iter_mut().flatten() {
            (heard.since, heard.scanned) = (STIR, settled(heard.scanned));
        }
        (self.sources.stirred, self.now) = (STIR, settled(now).max(STIR + INSTANT));
    }

    /// For [`PassFirst`].
    fn edges_at_first(&self) -> u8 {
        self.edges_at_rise.min(self.edges_at_clear)
    }

    fn events(&self) -> Vec<Event> {
        let (left, last_edge) = (self.left, 2 * (trains(self.edges) + self.left.trains));
        let mut events = Vec::new();
        let mut add = |is_possible: bool, event| events.extend(is_possible.then_some(event));
        let is_down = |it: &Driver| matches!(it.mode, Mode::Off | Mode::Lapsed);
        add(self.edges < last_edge && self.drivers.iter().any(is_down), Edge);
        add(
            self.drivers.iter().all(|it| it.mode != Mode::On || it.edges >= self.edges_at_stir),
            PassSkew,
        );
        let (Sources { raised, cleared, .. }, first) = (self.sources, self.edges_at_first());
        let has_risen = |it: &Driver| it.mode != Mode::On || it.edges >= first;
        let is_early = self.now <= raised.min(cleared) + SKEW && first < self.edges_at_stir;
        add(is_early && self.drivers.iter().all(has_risen), PassFirst);
        add(self.delayed.is_some(), HearDelayed);
        add(left.outages > 0, PowerCut);
        add(left.impatience > 0 && self.moving.is_none(), Restore);
        add(self.moving.is_some(), Switch);
        add(left.changes > 0, Change);
        add(left.changes > 0, MissChanges(1 - self.own));
        for (at, driver) in self.drivers.iter().enumerate() {
            (driver.edges..=self.edges).for_each(|edges| add(is_down(driver), Start(at, edges)));
            add(at < SOURCES && driver.mode == Mode::Off, Replace(at));
            add(at < SOURCES && driver.mode != Mode::Absent, Takeover(at));
            if self.is_on(at) {
                add(driver.edges < last_edge, See(at));
                add(
                    driver.edges < last_edge && driver.edges % 2 == 0 && left.misreadings > 0,
                    MissTrain(at),
                );
                add(left.misreadings > 0, Bounce(at));
                add(at < SOURCES, Hear(at));
                add(at < SOURCES && left.delays > 0, Delay(at));
                [Mode::Off, Mode::Lapsed]
                    .into_iter()
                    .for_each(|it| add(left.outages > 0, Stop(at, it)));
            }
        }
        let lives = |source: usize| match self.has_answered[source] {
            false => &[Life::Silent][..],
            true if source == self.own => &[Life::Silent, Life::Live],
            true => &[Life::Silent, Life::Presumed, Life::Live],
        };
        for lives in lives(0).iter().flat_map(|&a| lives(1).iter().map(move |&b| [a, b])) {
            for takes_tick in [true, false] {
                add(true, Trigger(lives, Patience::Lasts, takes_tick));
                add(left.impatience > 0, Trigger(lives, Patience::Spent, takes_tick));
            }
        }
        events
    }

    fn after(mut self, event: Event) -> Self {
        if let PassSkew | PassFirst = event {
            let edges =
                if let PassSkew = event { self.edges_at_stir } else { self.edges_at_first() };
            // A sensor shows the track whether or not its driver runs.
            for driver in self.drivers.iter_mut().filter(|it| it.mode != Mode::Absent) {
                driver.edges = driver.edges.max(edges);
            }
        }
        self.apply(event);
        self.rewrite_times();
        self
    }

    /// Repeats can go on for ever. The rules read only differences of totals, so a search takes a third back out of them all.
    fn with_few_repeats(mut self) -> Self {
        if self.repeats > 2 {
            (self.repeats, self.ledger.total) = (self.repeats - 1, self.ledger.total - 1);
            let marks = self.ledger.marks.iter_mut().flatten();
            marks.for_each(|it| it.total = it.total.saturating_sub(1));
        }
        self
    }

    /// Runs on with no more faults, until nothing changes. Dead drivers stay dead, unless all are.
    fn settled(mut self) -> Option<Self> {
        self.moving = None;
        if !(0..SOURCES).any(|it| self.is_on(it)) {
            self.apply(Start(0, self.edges));
        }
        if !self.is_on(self.own) {
            self.apply(Takeover(1 - self.own));
        }
        let on = Vec::from_iter((0..SOURCES).filter(|&it| self.is_on(it)));
        for &source in &on {
            (self.drivers[source].edges..self.edges).for_each(|_| self.apply(See(source)));
        }
        let lives = [0, 1].map(|it| if self.is_on(it) { Life::Live } else { Life::Silent });
        (0..40).find_map(|_| {
            let before = self;
            self.apply(PassSkew);
            on.iter().for_each(|&source| self.apply(Hear(source)));
            self = self.after(Trigger(lives, Patience::AwaitsTakeover, true));
            (self == before).then_some(self)
        })
    }

    fn broken_promise(&self) -> Option<&'static str> {
        let Some(mut calm) = self.settled() else { return Some("it never settles") };
        let shows_level = calm.ledger.is_safe
            == (0..SOURCES).any(|it| calm.is_on(it) && calm.drivers[it].watch.reads_safe);
        if calm.edges % 2 == 1 {
            calm.apply(Edge);
        }
        let Some(end) = calm.settled() else { return Some("it never settles") };
        let (trains, has_witness) =
            (trains(self.edges), end.drivers.iter().any(|it| it.is_perfect));
        let is_promised = !end.has_misread || has_witness && !end.has_broken;
        let is_exact = is_promised && !end.has_broken && !end.has_overflowed;
        let vouches = |it| !end.is_on(it) || end.ledger.is_unbroken(it, end.drivers[it].watch);
        // What a source's first boot has counted survives any break, but not a restore or a move.
        let firsts = (0..SOURCES)
            .filter(|&it| !end.is_unmarked[it])
            .filter(|&it| end.is_on(it) && end.drivers[it].watch.boot == 100 * (1 + it as u64));
        let counted = firsts.map(|it| end.drivers[it].watch.count as u8).max().unwrap_or(0);
        let is_counted = !end.has_misread && !end.has_overflowed && !end.is_restored;
        let is_latched =
            self.edges % 2 == 1 && self.pulses == trains && self.spare == 0 && !self.has_broken;
        [
            ("a train is repeated or invented", end.pulses > trains + end.spare),
            ("a train is missed", is_promised && end.is_unshown),
            ("two trains are merged", is_exact && end.pulses < trains),
            ("a counted train is lost", is_counted && end.pulses < counted),
            ("it is clear under a train", is_latched && !self.ledger.is_safe),
            ("a break is needless", end.has_broken && !self.has_broken && has_witness),
            ("it settles on the wrong value", !shows_level || end.ledger.is_safe),
            ("a source never vouches", !(0..SOURCES).all(vouches)),
            ("a flag or a disagreement is false", end.has_lied),
        ]
        .into_iter()
        .find_map(|(promise, is_broken)| is_broken.then_some(promise))
    }
}

#[derive(Default)]
struct Bytes(Vec<u8>);

impl Hasher for Bytes {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.0)
    }
}

/// Fails with the shortest history that breaks a promise. States are told apart by 64-bit digests.
fn explore(first: World) {
    let (mut seen, mut queue, mut bytes) =
        (HashSet::new(), VecDeque::from([first]), Bytes::default());
    let mut parents = vec![None::<(usize, Event)>];
    for index in 0.. {
        let Some(world) = queue.pop_front() else {
            return println!("{:?}: {index} states", first.left);
        };
        if let Some(promise) = world.broken_promise() {
            let history = std::iter::successors(parents[index], |it| parents[it.0]).map(|it| it.1);
            panic!("{promise}, after {:?}", Vec::from_iter(Vec::from_iter(history).iter().rev()));
        }
        let world = world.with_few_repeats();
        for event in world.events() {
            let next = world.after(event);
            if next == world {
                continue;
            }
            bytes.0.clear();
            next.hash(&mut bytes);
            if seen.insert(bytes.finish()) {
                queue.push_back(next);
                parents.push(Some((index, event)));
            }
        }
    }
}

fn check(sources: [usize; 2], [trains, outages, misreadings, impatience, delays]: [u8; 5]) {
    explore(World::new(
        Budget { trains, outages, misreadings, impatience, delays, changes: 0 },
        sources,
    ));
}

#[test]
fn each_train_is_one_pulse_through_takeovers_and_late_reports() {
    check([2, 0], [2, 0, 0, 0, 1]);
    check([2, 0], [3, 0, 0, 0, 0]);
}

#[test]
fn a_train_that_a_source_shows_soon_after_the_last_is_one_pulse() {
    for (trains, misreadings) in [(2, 1), (3, 0)] {
        let left = Budget { trains, misreadings, ..Budget::default() };
        explore(World { times_ends: true, ..World::new(left, [2, 0]) });
    }
}

#[test]
fn an_outage_of_one_source_changes_no_pulse() {
    check([2, 0], [1, 1, 0, 0, 0]);
}

#[test]
fn a_break_or_a_restore_misses_no_train() {
    check([1, 0], [2, 1, 0, 1, 0]);
    check([2, 0], [1, 0, 0, 1, 0]);
}

#[test]
fn an_old_boots_late_report_repeats_no_train() {
    check([1, 0], [2, 1, 0, 0, 1]);
}

#[test]
fn a_faulty_sensor_loses_no_train_that_the_other_counts() {
    check([2, 0], [2, 0, 1, 0, 0]);
}

#[test]
fn a_move_that_keeps_a_source_changes_no_pulse() {
    check([2, 1], [1, 0, 0, 0, 0]);
}

#[test]
fn a_move_that_keeps_no_source_is_one_break() {
    check([1, 1], [2, 0, 0, 0, 0]);
    check([1, 1], [1, 1, 0, 0, 0]);
}

#[test]
fn a_change_that_a_host_misses_repeats_no_train_and_loses_none_that_a_source_counts() {
    explore(World::new(Budget { trains: 2, changes: 1, ..Budget::default() }, [2, 0]));
    explore(World::new(Budget { trains: 1, changes: 2, ..Budget::default() }, [2, 0]));
}

#[test]
fn trains_are_dropped_only_beyond_the_cap_and_with_a_finding() {
    let mut world = World::new(Budget { trains: MOST_OWED + 1, ..Budget::default() }, [2, 0]);
    for _ in 0..2 * (MOST_OWED - 1) {
        world = [See(0), See(1), Hear(0), Hear(1)].into_iter().fold(world, World::after);
    }
    explore(world);
}

/// Each is a test of its own, so that they can run side by side.
macro_rules! within_wider_bounds {
    ($($name:ident: $sources:expr, $budget:expr;)*) => {
        mod wider {
            $(
                #[test]
                #[ignore = "takes minutes"]
                fn $name() {
                    super::check($sources, $budget);
                }
            )*
        }
    };
}

within_wider_bounds! {
    two_trains_and_an_outage: [2, 0], [2, 1, 0, 0, 0];
    an_outage_and_a_break: [2, 0], [1, 1, 0, 1, 0];
    two_outages: [2, 0], [1, 2, 0, 0, 0];
    an_outage_and_a_late_report: [2, 0], [1, 1, 0, 0, 1];
    an_outage_and_a_misreading: [2, 0], [1, 1, 1, 0, 0];
    two_misreadings: [2, 0], [2, 0, 2, 0, 0];
    one_source_with_two_outages_and_a_break: [1, 0], [2, 2, 0, 1, 0];
    one_source_with_an_outage_a_break_and_a_late_report: [1, 0], [2, 1, 0, 1, 1];
    a_move_of_one_source_with_two_trains: [2, 1], [2, 0, 0, 0, 0];
    a_move_of_one_source_with_an_outage: [2, 1], [1, 1, 0, 0, 0];
    a_move_from_one_source_to_two: [1, 2], [1, 0, 0, 0, 0];
    a_move_of_two_sources: [2, 2], [1, 0, 0, 0, 0];
}

#[test]
fn the_promises_hold_on_long_random_histories_with_every_fault() {
    let mut random = 0u64;
    for run in 0..4_000u32 {
        let [outages, misreadings, impatience, delays] =
            [0, 1, 2, 3].map(|it| (run / 3u32.pow(it) % 3) as u8);
        let left = Budget { trains: 4, outages, misreadings, impatience, delays, changes: 0 };
        let (mut world, mut history) =
            (World::new(left, [2, [0, 1, 0, 2][run as usize % 4]]), Vec::new());
        world.times_ends = true;
        for _ in 0..150 {
            let events = world.events();
            random = xxhash_rust::xxh3::xxh3_64(&random.to_le_bytes());
            let event = events[random as usize % events.len()];
            // These end much that is of interest.
            let is_rare = !matches!(
                event,
                See(_)
                    | Hear(_)
                    | Start(..)
                    | PassSkew
                    | PassFirst
                    | HearDelayed
                    | Trigger(_, Patience::Lasts, _)
            );
            if is_rare && random >> 61 != 0 {
                continue;
            }
            world = world.after(event);
            history.push(event);
            assert_eq!(world.broken_promise(), None, "after {history:?}");
        }
    }
}
