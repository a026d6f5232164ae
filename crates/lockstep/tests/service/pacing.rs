//! A change of a model whose regions are far apart, and must share a tick since an `assert` joins them.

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

fn times(site: &Sandbox, stream: &str) -> Vec<u64> {
    let trace = site.ok(&format!("export --dir run {stream} --times"));
    crate::column(&trace, &format!("{stream}@ms")).iter().flat_map(|it| it.parse()).collect()
}

#[test]
fn a_region_that_is_ahead_keeps_moving_while_the_other_catches_up() {
    let (site, _run) = apart(LEAD);
    let tick = site.ok(&format!("change --dir run {NEW} --yes")).trim().parse().unwrap();
    assert_kept_moving(&site, tick);
}

#[test]
fn a_region_that_is_ahead_keeps_moving_if_a_new_era_opens_meanwhile() {
    let (site, run) = apart(LEAD);
    let change = site.spawn(&format!("change --dir run {NEW} --yes"));
    crate::support::await_limit(&run, &change, |_| true);
    crate::support::signal(change.pid(), rustix::process::Signal::STOP);
    restart_two_recorders(&site);
    crate::support::signal(change.pid(), rustix::process::Signal::CONT);
    // It takes twice the lead, which may be more than one wait allows.
    (0..8).for_each(|_| _ = await_more(&site, "run", "ring", LEAD / 4));
    change.expect(0, "");
    assert_kept_moving(&site, changed_at(&site, "run").unwrap());
}

#[test]
fn a_region_that_is_ahead_keeps_moving_if_a_new_era_dooms_the_first_attempt() {
    until_met("the era opens before the last tick", || {
        let ((site, run), (bystander, _other)) = (apart(LEAD), apart(0));
        let change = site.spawn(&format!("change --dir run {NEW} --yes"));
        // Most of the time for which it slows `sum`.
        (0..2).for_each(|_| _ = await_more(&site, "run", "ring", 2 * LEAD / 3));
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

/// In ticks of a `clock`.
fn longest_gap(times: &[u64], clock: &[u64]) -> usize {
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
