//! Wall clocks that are wrong, or that leap.

use super::*;
use proptest::prelude::*;

fn lines(running: &[&str], observations: &[Observation]) -> Vec<String> {
    let events = events(running, observations, Grouping::Together).into_iter();
    events.filter(|it| it.kind != "clock").map(|it| it.text).collect()
}

fn incident() -> [Vec<Observation>; 2] {
    let controllers = vec![deploy::events::Standing(0, false, vec![0])];
    let east = [
        (10_000, mishap("c0", Mishap::Paused)),
        (10_010, Fact::StreamsStood { plan: 0, controllers, unheard: Vec::new() }),
        (13_000, Fact::ClockCompared { since: 0 }),
        (20_000, recovered("c0", Mishap::Paused)),
        (20_050, Fact::StreamsMoved { streams: vec![0] }),
        (20_100, Fact::Deposed { node: "c0".into(), failing: None }),
        (30_000, started()),
        (33_000, Fact::ClockCompared { since: 0 }),
        (40_000, Fact::Stopped),
    ];
    let west = [(10_100, takeover("c0+standby", 2)), (35_000, Fact::Stopped)];
    [written_by("east", &east), written_by("west", &west)]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn one_hosts_events_keep_their_order_and_lengths_whatever_its_clock_does(
        days in prop::collection::vec(-2..3_i64, 10),
    ) {
        let [mut east, _] = incident();
        let expected = lines(&[], &east);
        for (observation, days) in east.iter_mut().zip(days) {
            observation.time_ms = observation.time_ms.saturating_add_signed(days * 60 * DAY as i64);
        }
        prop_assert_eq!(lines(&[], &east), expected);
    }
}

#[test]
fn a_host_whose_clock_is_an_hour_off_changes_no_order_and_no_cause() {
    for (ahead_ms, way) in [(3_600_000, "ahead of"), (-3_600_000, "behind")] {
        let ([mut east, west], mut known) = (incident(), 0);
        for Observation { time_ms, fact, stamp, .. } in &mut east {
            match fact {
                Fact::Started { .. } => known = 0,
                Fact::ClockCompared { .. } => known = ahead_ms,
                _ => {}
            }
            *time_ms = time_ms.saturating_add_signed(ahead_ms);
            stamp.as_mut().unwrap().ahead_ms = known;
        }
        let all = [east, west].concat();
        assert_eq!(lines(&[], &all), lines(&[], &incident().concat()));
        assert_eq!(texts_of("takeover", &[], &all), ["c0: the leader was paused"]);
        assert_eq!(
            texts_of("clock", &[], &all)[0],
            format!("the clock of host east is 3600 s {way} those of its zone")
        );
    }
}

#[test]
fn a_lost_disk_leaves_a_gap_although_the_next_start_is_dated_earlier() {
    let mut east =
        written_by("east", &[(5_000, started()), (6_000, Fact::Stopped), (7_000, started())]);
    assert_eq!(texts_of("gap", &ALL, &east), [""; 0]);
    let Fact::Started { is_blank, follows, .. } = &mut east[1].fact else { unreachable!() };
    (*is_blank, *follows) = (true, None);
    east[1..].iter_mut().for_each(|it| it.time_ms -= DAY);
    let gap = "what host east saw from here until it started on an empty disk may be missing";
    assert_eq!(texts_of("gap", &ALL, &east), [gap]);
}

#[test]
fn a_line_that_no_host_has_is_a_gap() {
    let [mut east, _] = incident();
    east.remove(1);
    let gap = "what host east saw from here until its next line that can be read may be missing";
    assert_eq!(texts_of("gap", &[], &east), [gap]);
}

#[test]
fn a_leap_of_all_clocks_changes_nothing_whichever_boots_live_through_it() {
    let order = |verb| Fact::Command(Command::plain(verb));
    let silent = Fact::Silent { host: "east".into(), is_cut_off: false };
    let west = [(4_000, order("b")), (8_000, order("d")), (10_100, silent), (70_000, order("e"))];
    let first = [(2_000, order("a")), (6_000, order("c")), (10_000, Fact::Stopped)];
    for by_ms in [-3_600_000, -45_000, 3_600_000] {
        let step = (50_000, Fact::Notice(deploy::events::Notice::ClockStepped { by_ms }));
        let (before, after) = ([(20_000, started()), step.clone()], [(60_000, started())]);
        for (rest, running) in
            [(&before[..], &ALL[..]), (&before, &[]), (&after, &ALL), (&[], &["west"])]
        {
            let west = written_by("west", &[&west[..], std::slice::from_ref(&step)].concat());
            let mut all = [written_by("east", &[&first, rest].concat()), west].concat();
            let expected = lines(running, &all);
            for it in all.iter_mut().filter(|it| it.time_ms >= TODAY + step.0) {
                it.time_ms = it.time_ms.saturating_add_signed(by_ms);
            }
            assert_eq!(lines(running, &all), expected, "{by_ms} {rest:?} {running:?}");
        }
    }
}
