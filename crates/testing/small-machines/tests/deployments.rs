//! Railways with hubs on one-core machines, from the plan to the saved values.

use planner::routing::Table;
use planner::{Options, Recipe};
use port::NodeId;
use railway::{Kind, Railway};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use sim::{MILLISECOND, SECOND, check};
use small_machines::{Field, Figures, Hardware, Queue, Site, Stalls, Trial};
use std::cmp::Reverse;
use std::collections::BTreeSet;

const CONTROLLERS: usize = 160;

struct Network {
    round_trip_ms: f64,
    loss: f64,
}

const LAN: Network = Network { round_trip_ms: 2.0, loss: 0.0 };

fn site(kind: Kind, hosts: usize, network: Network, shadow_recipe: Option<Recipe>) -> Site {
    let railway = Railway::new(kind, CONTROLLERS, 1).unwrap();
    let hosts = String::from_iter((0..hosts).map(|it| format!("[[host]]\nname = 'h{it}'\n")));
    let trial = Trial {
        model: &railway.model(),
        placement: &railway.placement(),
        hosts: &format!("network_ms = {:?}\nstandby = true\n{hosts}", network.round_trip_ms / 2.0),
        options: Options { shadow_recipe, ..Options::default() },
        hardware: Hardware { loss: network.loss, ..Hardware::QUIET },
        seed: 1,
    };
    let mut site = Site::new(&trial, trial.plan().unwrap()).unwrap();
    site.cluster.run_to(50, 10 * SECOND).unwrap();
    site
}

/// Ten controllers on each rented one-core machine, at three sites that are 10 ms apart in round trip. The
/// lamps have been lit for three seconds.
fn three_sites(kind: Kind, hosts_at_each: usize, shadow_recipe: Option<Recipe>) -> (Site, Field) {
    let railway = Railway::new(kind, 30 * hosts_at_each, 1).unwrap();
    let options = Options { shadow_recipe, ..Options::default() };
    lit(&railway, &hosts_at_three_sites(hosts_at_each), options, Hardware::RENTED)
}

fn hosts_at_three_sites(hosts_at_each: usize) -> String {
    let mut hosts = String::from("network_ms = 5\nstandby = true\n");
    for domain in ["a", "b", "c"] {
        hosts += &format!("[[delay]]\nbetween = ['{domain}', '{domain}']\nms = 1\n");
        let host = |it| format!("[[host]]\nname = '{domain}{it}'\ndomain = '{domain}'\n");
        hosts.extend((0..hosts_at_each).map(host));
    }
    hosts
}

fn lit(railway: &Railway, hosts: &str, options: Options, hardware: Hardware) -> (Site, Field) {
    let trial = Trial {
        model: &railway.model(),
        placement: &railway.placement(),
        hosts,
        options,
        hardware,
        seed: 1,
    };
    let mut site = Site::new(&trial, trial.plan().unwrap()).unwrap();
    let folder = tempfile::tempdir().unwrap();
    railway.write(folder.path(), 200).unwrap();
    let mut field = Field::new(&mut site, folder.path()).unwrap();
    field.light(&mut site, 10 * SECOND).unwrap();
    field.run(&mut site, 3 * SECOND).unwrap();
    (site, field)
}

fn assert_right(site: &Site) {
    check::equals_reference(&site.cluster, &site.model).unwrap();
    check::ages_are_never_understated(&site.cluster, &site.planned.graph).unwrap();
}

#[test]
fn at_three_sites_values_are_fresh_at_the_full_rate_and_about_as_old_as_planned() {
    for (kind, most_ms) in [(Kind::Line, 275), (Kind::Junctions, 380), (Kind::Stations, 380)] {
        let (mut site, mut field) = three_sites(kind, 3, None);
        let span = field.run(&mut site, 4 * SECOND).unwrap();
        let (figures, planned) = (Figures::new(&field, &span), &site.planned);
        assert!(figures.hertz >= 48.5 && figures.age_ms(99) <= most_ms, "{kind}: {figures}");
        let ages = planned.plan.ages_ms(&planned.options.conditions, |_| trace::TICK_MS);
        let planned_ms = ages.into_iter().fold(0.0, f64::max);
        let share = figures.age_ms(100) as f64 / planned_ms;
        assert!((0.8..1.2).contains(&share), "{kind}: planned {planned_ms} ms; {figures}");
        assert_right(&site);
    }
}

/// A scan of `telemetry` also has sensors whose readers pass nothing on, and so take each row at once.
#[test]
fn the_sensors_of_a_line_at_three_sites_come_level_after_some_have_started_late() {
    for kind in [Kind::Line, Kind::Telemetry] {
        let (mut site, mut field) = three_sites(kind, 2, None);
        field.run(&mut site, 7 * SECOND).unwrap();
        let span = field.run(&mut site, 3 * SECOND).unwrap();
        let figures = Figures::new(&field, &span);
        assert!(figures.hertz >= 48.5 && figures.age_ms(50) <= 140, "{kind}: {figures}");
        site.power_off(2);
        let span = field.run(&mut site, 1_500 * MILLISECOND).unwrap();
        let figures = Figures::new(&field, &span);
        assert!(figures.hertz > 35.0, "{kind} without a host: {figures}");
        assert_right(&site);
    }
}

#[test]
fn with_a_reserve_late_deliveries_seldom_stop_a_sensor_and_make_values_no_older() {
    let (railway, hosts) = (Railway::new(Kind::Junctions, 60, 1).unwrap(), hosts_at_three_sites(2));
    let [narrow, wide] = [0, Options::default().reserve].map(|reserve| {
        let options = Options { reserve, ..Options::default() };
        let (mut site, mut field) = lit(&railway, &hosts, options, Hardware::QUIET);
        (0..6).for_each(|host| site.stall(host, Stalls::drawn(host % 3 == 0, host as u64)));
        let span = field.run(&mut site, 10 * SECOND).unwrap();
        assert_right(&site);
        let latches = site.cluster.saved().inputs.iter().flat_map(|it| it.latched_ns.windows(2));
        let stops = latches.filter(|it| it[0] > span.start && it[1] - it[0] > 50 * MILLISECOND);
        (stops.count(), Figures::new(&field, &span))
    });
    let both = format!("{} stops, {}; without it {} stops, {}", wide.0, wide.1, narrow.0, narrow.1);
    assert!(2 * wide.0 < narrow.0 && wide.1.hertz >= 48.5, "{both}");
    assert!(wide.1.age_ms(50) <= narrow.1.age_ms(50) + 20, "{both}");
}

#[test]
fn within_a_second_of_a_long_stall_values_are_nearly_as_young_as_before() {
    let (railway, hosts) = (Railway::new(Kind::Junctions, 60, 1).unwrap(), hosts_at_three_sites(2));
    let (mut site, mut field) = lit(&railway, &hosts, Options::default(), Hardware::QUIET);
    let mut measure = |site: &mut Site, ms| {
        let span = field.run(site, ms * MILLISECOND).unwrap();
        Figures::new(&field, &span)
    };
    measure(&mut site, 2_000);
    let calm = measure(&mut site, 500);
    for (is_paused, ms) in [(true, 600), (false, 1_000)] {
        for node in [NodeId::Controller(30), NodeId::Standby(30)] {
            site.cluster.pause(node, is_paused);
        }
        measure(&mut site, ms);
    }
    let later = measure(&mut site, 500);
    assert!(later.age_ms(99) <= calm.age_ms(99) + 110, "{calm}; and later {later}");

    // No sensor is late then, so none can tell the others.
    (0..6).for_each(|host| site.hold_up(host, &[Queue::Disk], 300 * MILLISECOND));
    measure(&mut site, 1_300);
    let later = measure(&mut site, 500);
    assert!(later.age_ms(99) <= calm.age_ms(99) + 150, "{calm}; and after slow disks {later}");
    assert_right(&site);
}

/// Each host is 20 ms from the others, and so is each echo that dates a latch.
#[test]
fn far_sensors_come_within_two_ticks_of_each_other_and_stop_skipping() {
    let railway = Railway::new(Kind::Line, 12, 1).unwrap();
    let hosts = small_machines::one_core_hosts(4, 20.0);
    let (mut site, mut field) = lit(&railway, &hosts, Options::default(), Hardware::QUIET);
    let span = field.run(&mut site, 4 * SECOND).unwrap();
    let figures = Figures::new(&field, &span);
    let latches = || site.cluster.saved().inputs.iter().map(|it| &it.latched_ns);
    let tick = latches().map(Vec::len).min().unwrap() - 1;
    let times_ms = || latches().map(|it| it[tick] / MILLISECOND);
    let apart_ms = times_ms().max().unwrap() - times_ms().min().unwrap();
    assert!(apart_ms <= 40 && figures.hertz >= 49.5, "{apart_ms} ms apart; {figures}");
    assert_right(&site);
}

#[test]
fn hubs_beside_every_core_and_their_concentrators_give_right_values_while_sites_are_cut_off() {
    let of_hubs = Recipe::BESIDE_EVERY_CORE;
    let recipe = Recipe { core: 200, with_halo: 800, replicas: 1, at_bridges: 1, of_hubs };
    let (mut site, mut field) = three_sites(Kind::Junctions, 4, Some(recipe));
    assert!(site.planned.plan.stages.stages.iter().filter(|it| it.is_concentrator).count() > 2);
    let stages = &site.planned.plan.stages;
    assert!(
        stages.pairs().any(|(from, to)| stages.is_sensor(from) && stages.stage(to).is_concentrator)
    );
    for domain in [Some(0), None, Some(1), None, Some(2)] {
        site.cut_off(domain);
        let span = field.run(&mut site, 1_500 * MILLISECOND).unwrap();
        let figures = Figures::new(&field, &span);
        assert!(figures.hertz > 25.0, "without {domain:?}: {figures}");
    }
    assert_right(&site);
}

/// `early` goes down a chain of hosts, and meets `late` at its end. So `late` always has rows to spare there.
#[test]
fn a_sensor_with_rows_to_spare_does_not_slow_a_scan_whose_other_sensor_has_none() {
    let model = "node main(early, late: bool) returns (lamp, both: bool); var a, b, c, d: bool;
        let both = early and late; a = not early; b = not a; c = not b; d = not c; lamp = d and late; tel";
    let trial = Trial {
        model,
        placement: "signal,controller\nearly,p\nlate,p\nboth,p\na,q\nb,r\nc,s\nd,t\nlamp,u",
        hosts: &small_machines::one_core_hosts(6, 5.0),
        options: Options { shadows: false, ..Options::default() },
        hardware: Hardware::QUIET,
        seed: 1,
    };
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in [
        ("safe.csv", "signal,value\nearly,true\nlate,true\nlamp,false\n"),
        ("inputs.csv", "tick,early,late\n0,false,false\n"),
    ] {
        std::fs::write(folder.path().join(name), text).unwrap();
    }
    let mut site = Site::new(&trial, trial.plan().unwrap()).unwrap();
    let mut field = Field::new(&mut site, folder.path()).unwrap();
    field.light(&mut site, 10 * SECOND).unwrap();
    field.run(&mut site, 4 * SECOND).unwrap();
    let span = field.run(&mut site, 10 * SECOND).unwrap();
    let figures = Figures::new(&field, &span);
    assert!(figures.hertz >= 49.7, "{figures}");
    assert_right(&site);
}

#[test]
fn sensors_that_only_neighbours_read_do_not_put_their_scan_two_ticks_ahead_of_its_signal() {
    let railway = Railway::new(Kind::Telemetry, 16, 1).unwrap();
    let hosts = (0..3).map(|it| format!("[[host]]\nname = 'h{it}'\ncores = 32\n"));
    let hosts = format!("network_ms = 0\n{}", String::from_iter(hosts));
    let (mut site, mut field) = lit(&railway, &hosts, Options::default(), Hardware::QUIET);
    field.run(&mut site, 4 * SECOND).unwrap();
    let (graph, saved) = (&site.planned.graph, site.cluster.saved());
    let waits_ns = (0..16).flat_map(|section| {
        let [track, aspect] = ["track", "aspect"].map(|stem| format!("{stem}_{section}"));
        let track = graph.inputs.iter().position(|it| it.column.name == track).unwrap();
        let aspect = graph.outputs.iter().position(|it| it.column.name == aspect).unwrap();
        let times = saved.made_ns(aspect as u32).iter().zip(&saved.inputs[track].latched_ns);
        times.rev().take(100).map(|(made, latched)| made - latched)
    });
    let long = waits_ns.filter(|&it| it > 30 * MILLISECOND).count();
    assert!(long < 160, "{long} of 1,600 readings waited for two triggers");
    assert_right(&site);
}

fn table(site: &Site) -> Table {
    Table::new(&site.planned.plan.stages, &site.planned.options.conditions)
}

#[test]
fn junctions_hold_the_rate_within_every_hosts_budget_and_outlive_their_busiest_hosts() {
    let mut site = site(Kind::Junctions, CONTROLLERS, LAN, None);
    let before = site.datagrams();
    let hertz = site.cluster.slowest_hz(4 * SECOND).unwrap();
    let rates = site.datagrams().into_iter().zip(before).map(|(now, then)| (now - then) / 4);
    let mut rates = Vec::from_iter(rates.zip(0..));
    rates.sort_by_key(|&rate| Reverse(rate));
    assert!(hertz >= 48.5 && rates[0].0 <= 3_000, "{hertz} Hz, {:?}", rates[0]);

    let table = table(&site);
    let relays = (0..CONTROLLERS as u32).flat_map(|from| (0..from).map(move |to| (from, to)));
    let relays =
        BTreeSet::from_iter(relays.filter_map(|(from, to)| Some(table.routes(from, to)?[0][0])));
    assert!(!relays.is_empty());
    for host in
        rates[..2].iter().map(|it| it.1).chain(relays.into_iter().take(2).map(|it| it as usize))
    {
        let from_ns = site.cluster.now_ns();
        site.power_off(host);
        site.cluster.run_for(SECOND).unwrap();
        site.cluster.run_on(1, SECOND).unwrap();
        let gaps = site.cluster.saved().outputs.iter().map(|it| it.longest_gap_ns(from_ns));
        let gap_ms = gaps.max().unwrap() / MILLISECOND;
        assert!(gap_ms <= 300, "{gap_ms} ms without host {host}");
        site.power_on(host).unwrap();
        site.cluster.run_for(SECOND).unwrap();
    }
    check::equals_reference(&site.cluster, &site.model).unwrap();
}

#[test]
fn a_shared_core_of_hubs_and_its_repeaters_give_right_values_while_hosts_fail_on_a_lossy_network() {
    const HOSTS: usize = 20;
    let star = Recipe { core: 40, with_halo: 160, replicas: 1, at_bridges: 1, of_hubs: 3 };
    let mut site = site(Kind::Hubs, HOSTS, Network { round_trip_ms: 8.0, loss: 0.02 }, Some(star));
    assert!(site.planned.plan.stages.stages.iter().any(|stage| stage.is_repeater));
    let mut random = SmallRng::seed_from_u64(1);
    for round in 0..HOSTS {
        let hosts = BTreeSet::from([round, random.random_range(0..HOSTS)]);
        hosts.iter().for_each(|&host| site.power_off(host));
        site.cluster.run_for(random.random_range(0..300) * MILLISECOND).unwrap();
        hosts.iter().for_each(|&host| site.power_on(host).unwrap());
        site.cluster.run_on(5, 10 * SECOND).unwrap();
    }
    check::equals_reference(&site.cluster, &site.model).unwrap();
}

#[test]
fn the_two_routes_of_a_link_share_no_relay_and_every_relay_may_pass_them_on() {
    const HOSTS: u32 = 40;
    let no_shadows = Recipe { core: 0, with_halo: 0, replicas: 1, at_bridges: 1, of_hubs: 0 };
    let table = table(&site(Kind::Mesh, HOSTS as usize, LAN, Some(no_shadows)));
    let mut relayed = 0;
    for (from, to) in (0..HOSTS).flat_map(|from| (0..HOSTS).map(move |to| (from, to))) {
        let Some(routes) = table.routes(from, to) else { continue };
        let stops = BTreeSet::from_iter(routes.iter().flatten().copied().chain([from, to]));
        assert_eq!(
            stops.len(),
            routes[0].len() + routes[1].len() + 2,
            "{from} to {to}: {routes:?}"
        );
        for relays in routes {
            assert!(table.hop(from, relays[0]).is_some());
            for (&relay, &next) in relays.iter().zip(relays[1..].iter().chain([&to])) {
                assert!(table.hop(relay, next).unwrap().relays[usize::from(relay > next)]);
            }
        }
        relayed += 1;
    }
    assert!(relayed > 100, "{relayed}");
}

#[test]
fn the_deployment_file_of_a_small_country_is_accepted() {
    for controllers in [2, 3, 4, 7, 12, 25, 40, 90, 130] {
        let railway = Railway::new(Kind::Country, controllers, controllers as u64).unwrap();
        let trial = Trial {
            model: &railway.model(),
            placement: &railway.placement(),
            hosts: railway.deployment().unwrap(),
            options: Options::textbook(),
            hardware: Hardware::QUIET,
            seed: 1,
        };
        trial.plan().unwrap_or_else(|error| panic!("{controllers} controllers: {error}"));
    }
}

/// The field is 19 ms from every data centre. A proof that came by way of its host would add 38 ms and two periods.
#[test]
fn a_far_sensors_proof_is_made_beside_its_interlocking_with_any_centre_cut_off() {
    let railway = Railway::new(Kind::Country, 21, 1).unwrap();
    let hosts = "network_ms = 19
        delay = [{ between = ['a', 'b'], ms = 2 }, { between = ['a', 'c'], ms = 3 }, { between = ['b', 'c'], ms = 3 }]
        host = [
            { name = 'a', cores = 8, controllers = ['ixl00..ixl02'], standby = 'b' },
            { name = 'b', cores = 8, controllers = [] },
            { name = 'c', cores = 8, controllers = [] },
            { name = 'far-0', cores = 1, standby = 'far-1', recorders = false },
            { name = 'far-1', cores = 1, standby = 'far-0', recorders = false },
        ]";
    let (mut site, mut field) = lit(&railway, hosts, Options::default(), Hardware::QUIET);
    let periods = [0, 1, 2].map(|it| table(&site).hop(3, it).unwrap().period_ms);
    assert_eq!(periods, [10.0; 3], "no recorder is the furthest");
    for centre in [None, Some(2), Some(0)] {
        site.cut_off(centre);
        field.run(&mut site, 3 * SECOND).unwrap();
        let span = field.run(&mut site, 2 * SECOND).unwrap();
        let figures = Figures::new(&field, &span);
        assert!(figures.hertz >= 48.5 && figures.age_ms(50) <= 275, "{centre:?}: {figures}");
        site.cut_off(None);
        field.run(&mut site, 2 * SECOND).unwrap();
    }
    assert_right(&site);
}

#[test]
#[ignore = "expected to fail: journal/bugs/d14-small-hosts.md"]
fn an_all_to_all_railway_keeps_four_fifths_of_the_rate_on_small_hosts() {
    let hertz = site(Kind::Clique, 16, LAN, None).cluster.slowest_hz(4 * SECOND).unwrap();
    assert!(hertz >= 40.0, "{hertz} Hz");
}

#[test]
#[ignore = "expected to fail: journal/bugs/d14-small-hosts.md"]
fn the_death_of_a_small_host_leaves_a_gap_of_120_ms_at_the_median() {
    let mut site = site(Kind::Junctions, 16, LAN, None);
    let mut gaps_ms = [0, 1, 2, 3, 4].map(|host| {
        site.cluster.run_for(2 * SECOND).unwrap();
        let from_ns = site.cluster.now_ns();
        site.power_off(host);
        site.cluster.run_for(SECOND).unwrap();
        let gaps = site.cluster.saved().outputs.iter().map(|it| it.longest_gap_ns(from_ns));
        let gap_ms = gaps.max().unwrap() / MILLISECOND;
        site.power_on(host).unwrap();
        gap_ms
    });
    gaps_ms.sort_unstable();
    assert!(gaps_ms[2] <= 120 && gaps_ms[4] <= 200, "{gaps_ms:?}");
}
