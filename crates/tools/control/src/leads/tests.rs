//! Whom a steward leaves out, and how it backs off. `small-machines` tests it with real media.

use super::*;
use node::medium::LinkFault;
use protocol::health::{OtherInstance, Summary};

/// The seconds at which host 0 leaves for host 1, if the cells of a neighbour on host 2 are late in these seconds,
/// and its leader knows that of the other instance. The lead comes straight back each time.
fn departures(other: OtherInstance, is_late: fn(u64) -> bool) -> Vec<u64> {
    let (mut standing, instances) = (Standing::default(), [Paired::beside(2)]);
    let summary = Summary { running: true, ..Summary::default() };
    let leaves = |&second: &u64| {
        let mut view = View::default();
        view.faults
            .extend(is_late(second).then_some((2, LinkFault { late_ms: 90, overdue_ms: 0 })));
        view.peers.entry(1).or_default().late_ms.insert(2, 0);
        let orders = (0..20).filter_map(|look| {
            let now = Duration::from_secs(second) + PERIOD * look;
            let look = Look { now, view: &view, host: 0, partner: 1 };
            standing.observe(&look);
            let mut health = |_| Some(Health { summary, other, ..Health::default() });
            standing.leave(&look, false, &instances, &mut health)
        });
        orders.count() > 0
    };
    (0..1_000).filter(leaves).collect()
}

#[test]
fn a_faulty_host_is_tried_last_and_one_that_lacks_a_driver_or_is_kept_away_never() {
    let fit = OtherInstance::default();
    let first = |other| departures(other, |_| true).first().copied();
    assert_eq!(first(fit), Some(2));
    assert_eq!(first(OtherInstance { is_faulty: true, ..fit }), Some(6));
    assert_eq!(first(OtherInstance { lacks_more: true, ..fit }), None);
    assert_eq!(first(OtherInstance { is_away: true, ..fit }), None);
}

#[test]
fn leads_that_keep_coming_back_wait_ever_longer_and_a_much_later_fault_is_a_new_one() {
    let fit = OtherInstance::default();
    assert_eq!(
        departures(fit, |it| !(40..990).contains(&it)),
        [2, 3, 5, 9, 17, 33, 992, 993, 995, 999]
    );
    assert!(departures(fit, |it| it % 3 != 0).is_empty());
}

#[test]
fn a_relieved_host_stays_away_for_two_minutes_or_while_it_is_later_but_not_once_its_partner_is() {
    let is_away = |second, [own_us, partners_us]: [u32; 2]| {
        let left_at = Some(Duration::ZERO);
        let mut standing =
            Standing { is_worse: true, left_at, departures: 1, ..Standing::default() };
        let strain = |usual_us| Strain { usual_us, recent_us: 0 };
        let mut view = View { own: strain(own_us), ..View::default() };
        view.peers.entry(1).or_default().strain = Some(strain(partners_us));
        standing.observe(&Look {
            now: Duration::from_secs(second),
            view: &view,
            host: 0,
            partner: 1,
        });
        standing.is_worse
    };
    assert!(is_away(119, [0, 0]) && !is_away(120, [0, 0]));
    assert!(is_away(500, [900, 100]) && !is_away(10, [100, 900]));
}

#[test]
fn a_neighbour_whose_standby_leads_is_not_missed_at_its_home() {
    let moved = [true].into_iter().collect();
    assert!(departures(OtherInstance { moved, ..OtherInstance::default() }, |_| true).is_empty());
}

#[test]
fn a_leader_follows_a_neighbour_that_has_gone_across_a_cut_unannounced() {
    let mut neighbour = Paired::beside(0);
    (neighbour.node, neighbour.controller) = (NodeId::Controller(1), 1);
    let (mut standing, instances) = (Standing::default(), [Paired::beside(0), neighbour]);
    let mut view = View::default();
    view.faults.insert(1, LinkFault { late_ms: 900, overdue_ms: 900 });
    view.peers.entry(2).or_default().late_ms.insert(1, 0);
    let mut health = |node| {
        let running = node == NodeId::Controller(0);
        let summary = Summary { running, stands_by: !running, ..Summary::default() };
        Some(Health { summary, ..Health::default() })
    };
    let order = (0..50).find_map(|look| {
        let look = Look { now: PERIOD * look, view: &view, host: 0, partner: 1 };
        standing.observe(&look);
        standing.leave(&look, false, &instances, &mut health)
    });
    let (leaders, reason) = (vec![NodeId::Controller(0)], Reason::Link { host: 1 });
    assert_eq!(order, Some(Order::Leave { leaders, partner: 1, reason }));
}
