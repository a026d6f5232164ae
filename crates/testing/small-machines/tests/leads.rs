//! Leads leave a late host or a bad link, with the real media and stewards.

use control::leads::Reason;
use planner::Options;
use port::NodeId;
use railway::{Kind, Railway};
use sim::{MILLISECOND, SECOND, check};
use small_machines::{Field, Figures, Hardware, Line, Site, Trial};

const HOSTS: usize = 6;
const CUT: Line = Line { loss: 1.0, delay_ns: 0, byte_ns: 0 };
const SOUND: Line = Line { loss: 0.0, ..CUT };

/// A line of 18 controllers, three to a host and in the hosts' order.
struct Railroad {
    site: Site,
    field: Field,
}

impl Railroad {
    fn new(partners: [usize; HOSTS], seed: u64) -> Self {
        let railway = Railway::new(Kind::Line, 3 * HOSTS, 1).unwrap();
        let host = |(host, partner)| {
            let controllers = Vec::from_iter((0..3).map(|it| format!("c{:03}", 3 * host + it)));
            format!(
                "[[host]]\nname = 'h{host}'\nstandby = 'h{partner}'\ncontrollers = {controllers:?}\n"
            )
        };
        let hosts = String::from_iter(partners.into_iter().enumerate().map(host));
        let trial = Trial {
            model: &railway.model(),
            placement: &railway.placement(),
            hosts: &format!("network_ms = 1\nstandby = true\n{hosts}"),
            options: Options::default(),
            hardware: Hardware::QUIET,
            seed,
        };
        let mut site = Site::new(&trial, trial.plan().unwrap()).unwrap();
        let folder = tempfile::tempdir().unwrap();
        railway.write(folder.path(), 200).unwrap();
        let mut field = Field::new(&mut site, folder.path()).unwrap();
        field.light(&mut site, 10 * SECOND).unwrap();
        let mut railroad = Self { site, field };
        railroad.run(2 * SECOND + seed * 13 * MILLISECOND);
        assert!(railroad.site.departures.is_empty(), "{:?}", railroad.site.departures);
        railroad
    }

    /// Hosts 0 and 1 stand by for each other, and so on.
    fn of_pairs(seed: u64) -> Self {
        Self::new([1, 0, 3, 2, 5, 4], seed)
    }

    fn run(&mut self, duration_ns: u64) -> Figures {
        let span = self.field.run(&mut self.site, duration_ns).unwrap();
        Figures::new(&self.field, &span)
    }

    fn spoil(&mut self, [one, other]: [usize; 2], line: Line) {
        self.site.set_line(one, other, line);
        self.site.set_line(other, one, line);
    }

    fn leads(&self, host: usize) -> usize {
        let leads = |it: &&NodeId| {
            it.controller().is_some() && self.site.cluster.health_of(**it).unwrap().summary.running
        };
        self.site.nodes[host].iter().filter(leads).count()
    }

    fn gap_ms(&self, from_ns: u64) -> u64 {
        let streams = self.site.cluster.saved().outputs.iter();
        streams.map(|it| it.longest_gap_ns(from_ns)).max().unwrap() / MILLISECOND
    }

    /// The rate is whole from three seconds after the fault on, and nothing moves after that.
    #[track_caller]
    fn assert_recovers(&mut self, fault: &str) {
        self.run(3 * SECOND);
        let (moved, figures) = (self.site.departures.len(), self.run(4 * SECOND));
        let departures = &self.site.departures;
        assert!(
            figures.hertz >= 48.5 && departures.len() == moved,
            "{fault}: {figures}, {departures:?}"
        );
        check::equals_reference(&self.site.cluster, &self.site.model).unwrap();
    }
}

#[test]
fn a_cut_link_stalls_no_stream_for_half_a_second_whether_or_not_its_ends_are_partners() {
    for (seed, ends) in (0..).zip([[1, 2], [2, 3], [4, 3], [1, 0]]) {
        let mut railroad = Railroad::of_pairs(seed);
        let from_ns = railroad.site.cluster.now_ns();
        railroad.site.set_line(ends[0], ends[1], CUT);
        railroad.site.set_line(ends[1], ends[0], if seed < 2 { CUT } else { SOUND });
        railroad.assert_recovers(&format!("{ends:?}"));
        assert!(railroad.gap_ms(from_ns) <= 500, "{ends:?}: {} ms", railroad.gap_ms(from_ns));
    }
}

#[test]
fn leads_leave_a_link_that_is_lossy_narrow_or_long() {
    let lines = [
        Line { loss: 0.65, ..SOUND },
        Line { loss: 0.82, ..SOUND },
        Line { loss: 0.93, ..SOUND },
        Line { byte_ns: 400_000, ..SOUND },
        Line { delay_ns: 120 * MILLISECOND, ..SOUND },
    ];
    for (seed, line) in (0..).zip(lines) {
        for ends in [[1, 2], [2, 3]] {
            let mut railroad = Railroad::of_pairs(seed);
            railroad.spoil(ends, line);
            railroad.assert_recovers(&format!("{line:?} between {ends:?}"));
            let reasons = Vec::from_iter(railroad.site.departures.iter().map(|it| it.reason));
            assert!(matches!(reasons[..], [Reason::Link { .. }, ..]), "{line:?}: {reasons:?}");
        }
    }
}

#[test]
fn a_host_with_a_slow_medium_gives_up_its_leads_and_has_them_back_two_minutes_later() {
    let mut railroad = Railroad::of_pairs(0);
    railroad.site.slow_media(3, 42 * MILLISECOND);
    railroad.assert_recovers("a slow medium");
    railroad.site.slow_media(3, 0);
    railroad.run(105 * SECOND);
    assert_eq!([2, 3].map(|it| railroad.leads(it)), [6, 0]);
    railroad.run(22 * SECOND);
    assert_eq!([2, 3].map(|it| railroad.leads(it)), [3, 3]);
    assert!(railroad.site.departures.iter().all(|it| it.host == 3));
}

/// Each pause is too short for any time-out, and the media run on.
#[test]
fn a_host_whose_controllers_keep_stalling_gives_way_unless_its_partners_stall_too() {
    let mut railroad = Railroad::of_pairs(0);
    let nodes = [0, 1, 3].iter().flat_map(|&it| railroad.site.nodes[it].clone());
    let stalling = Vec::from_iter(nodes.filter(|it| it.controller().is_some()));
    for round in 0..90 {
        stalling.iter().for_each(|&it| railroad.site.cluster.pause(it, true));
        // The first teach the recorders that they stall.
        railroad.run(44.min(10 + 2 * round) * MILLISECOND);
        railroad.site.cluster.wake_all();
        railroad.run(46 * MILLISECOND);
    }
    let departures = &railroad.site.departures;
    assert!(!departures.is_empty() && departures.iter().all(|it| it.host == 3), "{departures:?}");
    assert_eq!(railroad.leads(3), 0);
}

#[test]
fn no_lead_moves_to_a_host_that_is_as_strained() {
    let mut railroad = Railroad::of_pairs(0);
    [2, 3].into_iter().for_each(|it| railroad.site.slow_media(it, 42 * MILLISECOND));
    railroad.run(10 * SECOND);
    assert!(railroad.site.departures.is_empty(), "{:?}", railroad.site.departures);
}

#[test]
fn nobody_leaves_for_a_neighbour_or_a_partner_that_dies_and_comes_back() {
    let mut railroad = Railroad::of_pairs(0);
    for (host, down_ms) in [(2, 3_000), (4, 150), (1, 400)] {
        railroad.site.power_off(host);
        railroad.run(down_ms * MILLISECOND);
        railroad.site.power_on(host).unwrap();
        railroad.run(3 * SECOND);
    }
    assert!(railroad.site.departures.is_empty(), "{:?}", railroad.site.departures);
}

#[test]
fn a_host_stays_where_its_partner_would_be_cut_off_from_another_neighbour() {
    let mut railroad = Railroad::new([3, 4, 5, 0, 1, 2], 0);
    railroad.spoil([5, 3], CUT);
    railroad.run(2 * SECOND);
    railroad.spoil([1, 2], CUT);
    railroad.assert_recovers("two cuts");
    assert_eq!([1, 2].map(|it| railroad.leads(it)), [0, 3]);
}

#[test]
fn homes_stay_away_while_their_link_is_bad() {
    let mut railroad = Railroad::of_pairs(0);
    railroad.spoil([2, 3], Line { loss: 0.82, ..SOUND });
    railroad.run(3 * SECOND);
    assert!(railroad.run(45 * SECOND).hertz >= 48.5);
    assert_eq!((railroad.leads(3), railroad.site.departures.len()), (0, 1));
    railroad.spoil([2, 3], SOUND);
    railroad.run(20 * SECOND);
    assert_eq!(railroad.leads(3), 3);
}

#[test]
fn leads_that_an_operator_has_switched_home_stay_on_a_host_that_is_often_late() {
    let mut railroad = Railroad::of_pairs(0);
    railroad.site.slow_media(3, 42 * MILLISECOND);
    railroad.run(8 * SECOND);
    railroad.site.slow_media(3, 0);
    railroad.run(SECOND);
    let before = railroad.site.departures.len();
    railroad.site.switch_home();
    railroad.run(10 * SECOND);
    assert_eq!((railroad.leads(3), railroad.site.departures.len()), (3, before));
}
