//! A change of a model whose regions are far apart, and must share a tick since an `assert` joins them.
//!
//! Some of these take minutes, and the module's name has them begin first.

use crate::await_more;
use crate::change::*;
use crate::support::{Background, Sandbox, await_last_tick, eventually, until_met};
use deploy::api::Action;
use std::time::SystemTime;

const LEAD: u64 = 600;

/// The region of `sum` is so many ticks ahead of the ring's.
fn apart(lead: u64) -> (Sandbox, Background) {
    let site = site_with_new_model();
    let model = std::fs::read_to_string(site.path("new.lus")).unwrap();
    site.write(
        "new.lus",
        &model.replace("ring = b + 1;", "ring = b + 1; assert ring > 0 or sum > 0;"),
    );
    let run = site.start(&format!("{OLD} --random-inputs"));
    site.order("run", Action::Pause, "r1");
    await_more(&site, "run", "sum", lead);
    site.order("run", Action::Resume, "r1");
    (site, run)
}

pub fn times_in(site: &Sandbox, dir: &str, stream: &str) -> Vec<u64> {
    let trace = site.ok(&format!("export --dir {dir} {stream} --times"));
    crate::column(&trace, &format!("{stream}@ms")).iter().flat_map(|it| it.parse()).collect()
}

fn times(site: &Sandbox, stream: &str) -> Vec<u64> {
    times_in(site, "run", stream)
}

#[test]
fn a_region_that_is_ahead_keeps_moving_while_the_other_catches_up() {
    let (site, _run) = apart(LEAD);
    let tick = site.ok(&format!("change --dir run {NEW} --yes")).trim().parse().unwrap();
    assert_kept_moving(&site, tick);
}

/// Three stations at the full rate, of which the new model joins `a` and `b`. `b` is 200 ticks ahead of `a`, and `c` is
/// so many ahead of `b`. Gives the tick at which each has changed, and the times of its ticks until then.
fn join_two_of_three(lead: u64) -> [(u64, Vec<u64>); 3] {
    let site = Sandbox::new();
    for (name, join) in [("old", ""), ("new", "assert a >= 0 or b >= 0;")] {
        let body = ["a", "b", "c"].map(|it| format!("{it} = 0 -> pre {it} + 1;")).concat();
        let model = format!("node main() returns (a, b, c: int); let {body} {join} tel");
        site.write(&format!("{name}.lus"), &model);
    }
    site.write("placement.csv", "signal,controller\na,a\nb,b\nc,c\n");
    let _run = site.start("old.lus --placement placement.csv");
    ["a", "b"].iter().for_each(|it| site.order("run", Action::Pause, it));
    await_more(&site, "run", "c", lead);
    site.order("run", Action::Resume, "b");
    await_more(&site, "run", "b", 200);
    site.order("run", Action::Resume, "a");
    site.stderr(0, &site.confirmed("change --dir run new.lus --placement placement.csv --yes"));
    site.ok("verify --dir run");
    let past = deploy::Cluster::open(&site.path("run")).unwrap().past;
    ["a", "b", "c"].map(|it| {
        let tick = past.first_tick_of(it);
        (tick, times(&site, it)[..tick as usize].to_vec())
    })
}

#[test]
fn a_region_that_is_ahead_keeps_four_fifths_of_the_rate_of_the_region_that_catches_up() {
    let [a, b, _] = join_two_of_three(0);
    assert_eq!(a.0, b.0);
    assert_four_fifths(&b.1, &a.1);
}

#[test]
fn so_does_it_beside_a_third_region_that_keeps_its_own_tick() {
    let [a, b, c] = join_two_of_three(1_000);
    assert!(a.0 == b.0 && b.0 + 500 < c.0, "{}, {}, {}", a.0, b.0, c.0);
    [b, c].iter().for_each(|it| assert_four_fifths(&it.1, &a.1));
}

/// Compares the ticks that a stream has saved with those that the last region has saved in the same time. It takes each
/// stretch of ten seconds after that region's outage, but for the last ticks, in which all streams are held.
fn assert_four_fifths(times: &[u64], behind: &[u64]) {
    let back = (1..behind.len()).find(|&it| behind[it] - behind[it - 1] > 2_500).unwrap();
    let stretches = behind[back..behind.len() - 50].windows(500);
    let ticks = |it: &[u64]| times.iter().filter(|time| (it[0]..=it[499]).contains(time)).count();
    let fewest = stretches.map(ticks).min().unwrap();
    assert!(fewest >= 400, "it saved {fewest} ticks while the last region saved 500");
}

#[test]
fn a_region_that_is_ahead_keeps_moving_if_a_new_era_opens_meanwhile() {
    let (site, run) = apart(LEAD);
    let change = site.spawn(&format!("change --dir run {NEW} --yes"));
    crate::support::await_limit(&run, &change, |_| true);
    crate::support::signal(change.pid(), rustix::process::Signal::STOP);
    restart_two_recorders(&site);
    crate::support::signal(change.pid(), rustix::process::Signal::CONT);
    await_nearly_level(&site);
    change.expect(0, "");
    assert_kept_moving(&site, changed_at(&site, "run").unwrap());
}

#[test]
fn a_region_that_is_ahead_keeps_moving_if_a_new_era_dooms_the_first_attempt() {
    until_met("the era opens before the last tick", || {
        let ((site, run), (bystander, _other)) = (apart(LEAD), apart(0));
        let change = site.spawn(&format!("change --dir run {NEW} --yes"));
        await_nearly_level(&site);
        let last = await_last_tick(&run, &change);
        crate::support::signal(change.pid(), rustix::process::Signal::STOP);
        let is_doomed = Some(await_more(&site, "run", "ring", 0)) < last;
        is_doomed.then(|| restart_two_recorders(&site));
        let said = change.stderr().len();
        crate::support::signal(change.pid(), rustix::process::Signal::CONT);
        let since = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let is_tried = || change.stderr()[said..].contains("trying again");
        is_doomed.then(|| eventually("it tries again", || is_tried().then_some(())));
        let tick = change.expect(0, "").trim().parse().unwrap();

        await_more(&site, "run", "sum", 5);
        let ahead = Vec::from_iter(times(&site, "sum")[..=tick].iter().map(|&it| it.max(since)));
        // Three seconds, by a run that stands still only if the machine does.
        let most = longest_gap(&ahead, &times(&bystander, "sum"));
        assert!(most <= 150, "it stood while another run saved {most} ticks");
        assert_sums(&site, "run", Some(tick));
        is_doomed
    });
}

#[test]
fn a_spare_input_holds_up_no_change_although_another_input_is_further_behind() {
    crate::spares::change_with_an_input_behind("let y = x;", "let y = not x;", 0, "");
}

/// That takes seven times the lead, which is more than one wait allows.
fn await_nearly_level(site: &Sandbox) {
    let lead = || {
        let [behind, ahead] = ["ring", "sum"].map(|it| await_more(site, "run", it, 0));
        ahead.saturating_sub(behind)
    };
    let mut last = lead();
    while last > 100 {
        last = eventually("the ring gains on `sum`", || Some(lead()).filter(|it| it + 25 <= last));
    }
}

/// In ticks of a `clock`.
pub fn longest_gap(times: &[u64], clock: &[u64]) -> usize {
    let missed = |gap: &[u64]| clock.iter().filter(|it| (gap[0]..gap[1]).contains(it)).count();
    times.windows(2).map(missed).max().unwrap()
}

fn restart_two_recorders(site: &Sandbox) {
    ["rec-0a", "rec-0b"].iter().for_each(|it| site.order("run", Action::Hold, it));
    ["rec-0a", "rec-0b"].iter().for_each(|it| site.order("run", Action::Restart, it));
    eventually("they serve again", || site.saved("run"));
}

/// A gap is counted in the other region's ticks, which a busy machine slows as well.
fn assert_kept_moving(site: &Sandbox, tick: usize) {
    ["sum", "ring"].iter().for_each(|it| _ = await_more(site, "run", it, 5));
    let (ahead, behind) = (times(site, "sum"), times(site, "ring"));
    let most = longest_gap(&ahead[..=tick], &behind[..tick]);
    assert!(most < LEAD as usize / 4, "it stood while the other saved {most} ticks");
    assert_sums(site, "run", Some(tick));
}

/// The ring never comes to the tick, so only the new era can end the attempt before the stall does.
#[test]
fn an_attempt_ends_as_soon_as_a_new_era_has_doomed_it() {
    let (site, run) = apart(0);
    let change = site.spawn(&format!("change --dir run {NEW} --yes"));
    crate::support::await_hold(&run, &change);
    crate::support::signal(change.pid(), rustix::process::Signal::STOP);
    site.order("run", Action::Pause, "r1");
    restart_two_recorders(&site);
    crate::support::signal(change.pid(), rustix::process::Signal::CONT);
    eventually("it tries again", || change.stderr().contains("trying again").then_some(()));
}
