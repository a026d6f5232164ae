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
            standing.observe(&look, false, || true);
            let mut health = |_| Some(Health { summary, other, ..Health::default() });
            standing.leave(&look, &instances, &mut health)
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
        standing.observe(&look, false, || true);
        standing.leave(&look, &instances, &mut health)
    });
    let (leaders, reason) = (vec![NodeId::Controller(0)], Reason::Link { host: 1 });
    assert_eq!(order, Some(Order::Leave { leaders, partner: 1, reason }));
}

#[test]
fn a_host_does_not_leave_across_a_cut_for_a_partner_that_has_left_for_it() {
    let leaves = |is_away| {
        let guest = Paired { node: NodeId::Standby(5), controller: 5, ..Paired::beside(1) };
        let (mut standing, instances) = (Standing::default(), [Paired::beside(1), guest]);
        let mut view = View::default();
        view.faults.insert(1, LinkFault { late_ms: 900, overdue_ms: 900 });
        view.peers.entry(2).or_default().late_ms.insert(1, 0);
        let mut health = |node: NodeId| {
            let other =
                OtherInstance { is_away: is_away && node.is_standby(), ..Default::default() };
            let summary = Summary { running: true, ..Summary::default() };
            Some(Health { summary, other, ..Health::default() })
        };
        (0..200).any(|look| {
            let look = Look { now: PERIOD * look, view: &view, host: 0, partner: 1 };
            standing.observe(&look, false, || true);
            standing.leave(&look, &instances, &mut health).is_some()
        })
    };
    assert_eq!([false, true].map(leaves), [true, false]);
}

/// When host 0 has how many of its ten leaders resign in 20 s, and whether its homes are away after five minutes.
/// It has the `later` strain from then on.
fn relief([own, later]: [Strain; 2], partners: Strain) -> (Vec<(u64, usize)>, bool) {
    let paired = |it| Paired { node: NodeId::Controller(it), ..Paired::beside(2) };
    let (mut standing, instances) = (Standing::default(), Vec::from_iter((0..10).map(paired)));
    let (mut view, mut gone, mut moves) = (View::default(), Vec::new(), Vec::new());
    view.peers.entry(1).or_default().strain = Some(partners);
    for now in (0..6_000).map(|it| PERIOD * it) {
        let second = now.as_secs();
        view.own = if second < 20 { own } else { later };
        let look = Look { now, view: &view, host: 0, partner: 1 };
        standing.observe(&look, false, || true);
        let mut health = |node| {
            let summary = Summary { running: !gone.contains(&node), ..Summary::default() };
            Some(Health { summary, ..Health::default() })
        };
        if let Some(Order::Leave { leaders, .. }) = standing.leave(&look, &instances, &mut health) {
            moves.push((second, leaders.len()));
            gone.extend(leaders);
        }
    }
    (moves, standing.is_relieved)
}

const CALM: Strain = Strain { recent_us: 0, usual_us: 0, is_full: false, spare: 50, stolen: 0 };
const FULL: Strain = Strain { is_full: true, spare: 0, ..CALM };

#[test]
fn no_more_leads_move_than_the_partner_has_room_for_unless_a_host_is_grossly_late_with_time_to_spare()
 {
    let (late, gross) = (Strain { usual_us: 4_000, ..CALM }, Strain { recent_us: 40_000, ..CALM });
    let moves = |own, spare| relief([own, CALM], Strain { spare, ..CALM }).0;
    assert_eq!(moves(FULL, 50), [(2, 10)]);
    assert_eq!(moves(FULL, 24), [(2, 4), (4, 4), (6, 2)]);
    assert_eq!(moves(late, 30), [(8, 6), (10, 4)]);
    assert_eq!(moves(gross, 0), [(0, 10)]);
    for own in [FULL, late, Strain { is_full: true, ..gross }] {
        assert_eq!(moves(own, 10), []);
    }
    assert_eq!(moves(Strain { usual_us: 2_500, ..CALM }, 50), []);
    assert_eq!(relief([gross, CALM], FULL).0, []);
}

#[test]
fn a_host_leaves_before_it_is_late_if_far_more_of_its_time_is_stolen_than_of_its_partners() {
    let stolen = |stolen| Strain { stolen, ..CALM };
    let moves = |own, partners| relief([own, CALM], partners).0;
    assert_eq!(moves(stolen(45), stolen(3)), [(0, 10)]);
    assert_eq!(moves(stolen(30), CALM), [(2, 10)]);
    assert_eq!(moves(stolen(45), Strain { spare: 27, ..CALM }), [(0, 5), (2, 5)]);
    let late = Strain { usual_us: 20_000, ..CALM };
    for (own, partners) in [(stolen(25), CALM), (stolen(60), stolen(35)), (stolen(35), late)] {
        assert_eq!([moves(own, partners), moves(partners, own)], [[], []]);
    }
    assert_eq!([20, 45].map(|it| relief([stolen(45), stolen(it)], CALM).1), [false, true]);
}

#[test]
fn homes_return_to_a_relieved_host_only_once_it_is_calm_and_has_room() {
    let later = [CALM, Strain { spare: 5, ..CALM }, Strain { usual_us: 1_500, ..CALM }];
    assert_eq!(later.map(|it| relief([FULL, it], CALM).1), [false, true, true]);
}

/// The milliseconds for which a host must have a strain of `own_us` before it is worse than a partner with 10 ms.
fn worse_after_ms(own_us: u32, is_shared: bool, period: Duration) -> Option<u128> {
    let (mut standing, mut view) = (Standing::default(), View::default());
    view.own = Strain { recent_us: own_us, ..CALM };
    view.peers.entry(1).or_default().strain = Some(Strain { recent_us: 10_000, ..CALM });
    let is_worse = |&now: &Duration| {
        standing.observe(&Look { now, view: &view, host: 0, partner: 1 }, false, || is_shared);
        standing.debts[0] == PRICE
    };
    (0..1_000).map(|it| period * it).find(is_worse).map(|it| it.as_millis())
}

#[test]
fn leads_gather_on_the_better_of_two_late_hosts_and_stay_unless_that_becomes_twice_as_late() {
    let cases = [(14_000, true), (18_500, true), (18_500, false), (30_000, false)];
    let times = cases.map(|(own_us, is_shared)| worse_after_ms(own_us, is_shared, PERIOD));
    assert_eq!(times, [None, Some(4_000), None, Some(2_000)]);
}

#[test]
fn the_first_look_after_a_stall_moves_nothing() {
    assert!(worse_after_ms(80_000, true, TURN) > Some(1_000));
}
