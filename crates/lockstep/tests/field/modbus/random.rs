//! Random maps, on devices whose units misbehave at random, through handovers, stalls and SIGTERM.
//! The coils are judged after every request.

use super::*;
use crate::Field;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use std::sync::{Arc, Mutex};

const MAX_AGE: Duration = ms(1_500);
const LAMPS: usize = 5;
const ASPECTS: [&str; 3] = ["Red", "Yellow", "Green"];
/// Each is a device and a unit of it.
const UNITS: [(usize, u8); 5] = [(0, 1), (0, 2), (0, 3), (1, 1), (1, 2)];
/// How many writes a device may serve after a head's time is up, before that is put out. That counts no
/// time in which this machine stands still, and allows for a few cycles in which its unit seems silent.
const OVERTAKING: usize = 60;

const FAULTS: [Fault; 6] = [
    Fault::Refused(4),
    Fault::Refused(6),
    Fault::Refused(11),
    Fault::Slow(ms(8)),
    Fault::Misfit,
    Fault::Ignored,
];
/// Each is within the time-out.
const LATE_WRITES: [Fault; 4] =
    [Fault::Held(ms(14)), Fault::Held(ms(55)), Fault::Dropped(ms(14)), Fault::Dropped(ms(55))];
/// These outlast a lease, and so take a time-out of 250 ms.
const VERY_LATE_WRITES: [Fault; 4] =
    [Fault::Held(ms(60)), Fault::Held(ms(240)), Fault::Dropped(ms(60)), Fault::Dropped(ms(240))];

type Unit = (usize, u8);

struct Head {
    lamp: usize,
    unit: Unit,
    /// One for each aspect.
    coils: [Place; 3],
    /// What each has, and the connection that wrote it.
    written: [(u16, u64); 3],
    /// What a gateway last set them to, whatever the watchdog has done since.
    ordered: [u16; 3],
}

struct Station {
    site: Sandbox,
    random: SmallRng,
    devices: [Device; 2],
    heads: Vec<Head>,
    /// Each lamp's track is on the unit of its first head.
    tracks: [Unit; LAMPS],
    /// The one unit that misbehaves, and with what share of its requests.
    ailing: Arc<Mutex<Option<(Unit, f64)>>>,
    /// One for each instance, or else one for both.
    commands: Vec<String>,
    gateways: Vec<Option<Background>>,
    _run: Background,
}

impl Station {
    fn new(seed: u64, sides: usize, faults: &[Fault]) -> Self {
        let lamps = (0..LAMPS).map(|n| format!("if track[{n}] then Red else wanted[{n}]"));
        let model = format!(
            "type Aspect = enum {{ Red, Yellow, Green }};
            node main(track: bool^{LAMPS}; wanted: Aspect^{LAMPS}) returns (aspect: Aspect^{LAMPS});
            let aspect = [{}]; tel",
            Vec::from_iter(lamps).join(", ")
        );
        let options = format!("--field * --standby --max-age-ms {}", MAX_AGE.as_millis());
        let (mut random, ailing) = (SmallRng::seed_from_u64(seed), Arc::default());
        // No inputs of several units keep their lease beside so long a time-out.
        let (times, watchdog) =
            if faults == VERY_LATE_WRITES { ("1,250", 900) } else { ("1,60", 290) };
        let devices =
            [0, 1].map(|it| misbehaving((it, watchdog), random.random(), faults, &ailing));
        let (tracks, heads) = draw_heads(&mut random);
        let names = [0, 1, 2, 3].map(|it| format!("127.0.0.1:{}", it + 1));
        let of_heads = if faults == VERY_LATE_WRITES { 2 } else { 0 };
        let mut map = String::from(
            "signal,device,answer_ms,timeout_ms,watchdog_ms,unit,late_answers,table,address,on",
        );
        for (n, &(device, unit)) in tracks.iter().enumerate() {
            map += &format!(
                "\ntrack[{n}],{},{TIMES_OF_UNITS},{unit},never,discrete,{n},true",
                names[device]
            );
        }
        for Head { lamp, unit: (device, unit), coils, .. } in &heads {
            let name = &names[of_heads + device];
            for (Place { address, .. }, on) in coils.iter().zip(ASPECTS) {
                map += &format!(
                    "\naspect[{lamp}],{name},{times},{watchdog},{unit},never,coil,{address},{on}"
                );
            }
        }
        let (site, run) =
            hut(&model, "track wanted aspect", "track,true\naspect,Red", &options, &map);
        let scopes = [&[""][..], &["--instance home", "--instance standby"]][sides - 1];
        let command = |scope| {
            let ports = names.iter().zip(devices.iter().cycle().map(|it| it.listen(0).unwrap()));
            let reach = ports.map(|(name, address)| format!(" --reach {name}={address}"));
            format!("modbus --dir run {scope}{}", String::from_iter(reach))
        };
        let (commands, gateways) = scopes.iter().map(|scope| (command(scope), None)).unzip();
        Self { site, random, devices, heads, tracks, ailing, commands, gateways, _run: run }
    }

    fn start_gateways(&mut self) {
        for (gateway, command) in self.gateways.iter_mut().zip(&self.commands) {
            gateway.get_or_insert_with(|| self.site.spawn(command));
        }
    }

    fn is_sound(&self, unit: Unit) -> bool {
        self.ailing.lock().unwrap().is_none_or(|(ailing, _)| ailing != unit)
    }

    /// Judges the writes since the last call. No sound head may be lit for long from `limit` on.
    fn judge(&mut self, limit: Duration, late: &mut [usize; 2]) {
        for (number, late) in late.iter_mut().enumerate() {
            for write in take_writes(&self.devices[number]) {
                *late += usize::from(write.at > limit);
                let panel = self.heads.iter().filter(|it| it.unit == (number, write.first.unit));
                assert_eq!(write.words.len(), 3 * panel.count(), "{write:?} leaves a lamp out");
                for head in (0..self.heads.len())
                    .filter(|&it| self.heads[it].unit.0 == number)
                    .collect::<Vec<_>>()
                {
                    let is_sound = self.is_sound(self.heads[head].unit);
                    let Head { lamp, coils, written, ordered, .. } = &mut self.heads[head];
                    for (coil, written) in coils.iter().zip(&mut *written) {
                        *written =
                            write.word(*coil).map_or(*written, |word| (word, write.connection));
                    }
                    if write.port != remote_io::WATCHDOG && write.word(coils[0]).is_some() {
                        *ordered = written.map(|it| it.0);
                    }
                    let lit = written.iter().filter(|it| it.0 == 1);
                    assert!(lit.count() <= 1, "lamp {lamp} shows two aspects after {write:?}");
                    let is_safe = written[1].0 + written[2].0 == 0;
                    assert!(
                        is_safe || !is_sound || *late <= OVERTAKING,
                        "lamp {lamp} still has {written:?} at {write:?}, past {limit:?}"
                    );
                }
            }
        }
    }

    /// Waits until each head on a sound unit shows its lamp's aspect, where that is known.
    fn await_shown(&mut self, limit: Duration, aspect: impl Fn(&Self, usize) -> Option<usize>) {
        // Of two gateways, none writes while no instance leads, and the watchdog leaves a head dark.
        let (mut late, may_be_dark) = ([0; 2], limit < Duration::MAX && self.gateways.len() > 1);
        eventually("the sound heads follow", || {
            self.judge(limit, &mut late);
            let shows = |head: &Head, aspect| {
                (usize::from(may_be_dark)..3)
                    .all(|it| head.written[it].0 == u16::from(it == aspect))
            };
            let mut sound = self.heads.iter().filter(|head| self.is_sound(head.unit));
            sound.all(|head| aspect(self, head.lamp).is_none_or(|it| shows(head, it))).then_some(())
        });
    }

    /// Draws new aspects and trains, and waits for them.
    fn move_trains(&mut self, sensors: &Field) {
        let wanted: [usize; LAMPS] = std::array::from_fn(|_| self.random.random_range(0..3));
        let occupied: [bool; LAMPS] = std::array::from_fn(|_| self.random.random_bool(0.2));
        sensors.scan(&serde_json::json!({"wanted": wanted.map(|it| ASPECTS[it])}).to_string());
        for (n, (device, unit)) in (0..).zip(self.tracks) {
            let track = Table::Discrete.at(n).of_unit(unit);
            self.devices[device].set(track, &[occupied[usize::from(n)].into()]);
        }
        self.await_shown(Duration::MAX, |station, lamp| {
            station.is_sound(station.tracks[lamp]).then_some(if occupied[lamp] {
                0
            } else {
                wanted[lamp]
            })
        });
    }

    fn stall(&mut self) {
        let pids = pause(&self.site, ["hut", "hut+standby"]);
        self.await_shown(field::since_boot() + MAX_AGE, |_, _| Some(0));
        pids.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    }

    fn end_gateways(&mut self) {
        let mut gateways = Vec::from_iter(self.gateways.iter_mut().map(|it| it.take().unwrap()));
        gateways.iter().for_each(|gateway| signal(gateway.pid(), Signal::TERM));
        let codes = Vec::from_iter(gateways.iter_mut().map(Background::exit_code));
        assert!(codes.iter().all(|code| matches!(code, Some(0 | 1))));
        if !codes.contains(&Some(1)) {
            self.devices.iter().for_each(await_late_writes);
            self.judge(Duration::MAX, &mut [0; 2]);
            for Head { lamp, unit, coils, ordered, .. } in &self.heads {
                let shown = coils.map(|coil| self.devices[unit.0].get(coil, 1)[0]);
                assert_eq!(shown[1..], [0, 0], "lamp {lamp} was said to be safe");
                // Of two gateways, the one that is to lead may have ended already.
                assert!(*ordered == [1, 0, 0] || codes.len() > 1, "lamp {lamp} was not set to Red");
            }
        }
        eventually("the watchdogs trip", || {
            self.judge(Duration::MAX, &mut [0; 2]);
            self.heads.iter().all(|head| head.written.iter().all(|it| it.0 == 0)).then_some(())
        });
    }
}

/// Every lamp has a head, and some a repeater. A head's coils are together, in any order.
fn draw_heads(random: &mut SmallRng) -> ([Unit; LAMPS], Vec<Head>) {
    let (mut heads, mut free) = (Vec::new(), [0; UNITS.len()]);
    let tracks = std::array::from_fn(|lamp| {
        // Each device has at least one.
        let first = if lamp < 2 { 3 * lamp } else { random.random_range(0..UNITS.len()) };
        let repeater = (first + random.random_range(1..UNITS.len())) % UNITS.len();
        for at in [first].into_iter().chain(random.random_bool(0.4).then_some(repeater)) {
            let mut coils = [0, 1, 2].map(|it| Table::Coil.at(free[at] + it).of_unit(UNITS[at].1));
            coils.shuffle(random);
            free[at] += 3;
            heads.push(Head {
                lamp,
                unit: UNITS[at],
                coils,
                written: [(0, 0); 3],
                ordered: [0; 3],
            });
        }
        UNITS[first]
    });
    (tracks, heads)
}

fn misbehaving(
    (number, watchdog_ms): (usize, u64),
    seed: u64,
    faults: &[Fault],
    ailing: &Arc<Mutex<Option<(Unit, f64)>>>,
) -> Device {
    let device = Device::new(Limits { units: vec![1, 2, 3], ..watched(watchdog_ms) }).unwrap();
    let (mut random, ailing) = (SmallRng::seed_from_u64(seed), ailing.clone());
    let faults = faults.to_vec();
    device.misbehave(move |request| {
        let (unit, share) = (*ailing.lock().unwrap())?;
        let fault = faults.choose(&mut random).copied();
        fault.filter(|_| unit == (number, request.first.unit) && random.random_bool(share))
    });
    device
}

fn trial(seed: u64, sides: usize, faults: &[Fault]) {
    let mut station = Station::new(seed, sides, faults);
    let sensors = Field::start(&station.site, "");
    station.start_gateways();
    for step in 0..8 {
        // A handover or an end is judged on units that were sound when it began.
        station.move_trains(&sensors);
        let (unit, share) = (*UNITS.choose(&mut station.random).unwrap(), [0.3, 1.0][step % 2]);
        *station.ailing.lock().unwrap() = Some((unit, share));
        (0..3).for_each(|_| station.move_trains(&sensors));
        match (step + seed as usize) % 4 {
            0 => station.stall(),
            1 if step < 4 => station.end_gateways(),
            2 if faults != FAULTS => station.gateways.fill_with(|| None),
            _ => drop(station.site.output("switch --dir run hut")),
        }
        station.start_gateways();
        station.move_trains(&sensors);
        *station.ailing.lock().unwrap() = None;
    }
}

fn trials(sides: usize, faults: &[Fault]) {
    std::thread::scope(|scope| {
        for seed in 0..3 {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn_scoped(scope, move || trial(seed, sides, faults)).unwrap();
        }
    });
}

#[test]
fn no_head_shows_two_aspects_or_stays_lit_and_no_sound_unit_suffers_for_another() {
    trials(1, &FAULTS);
}

#[test]
fn no_head_shows_two_aspects_or_stays_lit_with_a_gateway_on_each_host() {
    trials(2, &FAULTS);
}

#[test]
fn no_head_shows_two_aspects_or_stays_lit_if_writes_are_carried_out_late_and_gateways_are_killed() {
    trials(1, &LATE_WRITES);
    trials(2, &LATE_WRITES);
}

#[test]
fn no_head_shows_two_aspects_or_stays_lit_if_a_write_is_held_back_for_longer_than_a_lease() {
    trials(1, &VERY_LATE_WRITES);
    trials(2, &VERY_LATE_WRITES);
}
