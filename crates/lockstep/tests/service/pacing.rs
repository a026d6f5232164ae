//! A change of a model whose regions are far apart.

use crate::await_more;
use crate::change::*;
use crate::support::{Background, Sandbox, eventually};
use deploy::api::Action;

const LEAD: u64 = 600;

/// The region of `sum` is so many ticks ahead of the ring's.
fn apart(lead: u64) -> (Sandbox, Background) {
    let site = site_with_new_model();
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
fn so_it_does_if_a_new_era_dooms_the_first_attempt() {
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

fn restart_two_recorders(site: &Sandbox) {
    ["rec-0a", "rec-0b"].iter().for_each(|it| site.order("run", Action::Hold, it));
    ["rec-0a", "rec-0b"].iter().for_each(|it| site.order("run", Action::Restart, it));
    eventually("they serve again", || site.saved("run"));
}

/// A gap is counted in the other region's ticks, which a busy machine slows as well.
fn assert_kept_moving(site: &Sandbox, tick: usize) {
    ["sum", "ring"].iter().for_each(|it| _ = await_more(site, "run", it, 5));
    let (ahead, behind) = (times(site, "sum"), times(site, "ring"));
    let missed =
        |gap: &[u64]| behind[..tick].iter().filter(|it| (gap[0]..gap[1]).contains(it)).count();
    let most = ahead[..=tick].windows(2).map(missed).max().unwrap();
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
