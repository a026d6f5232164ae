//! Columns that take their ticks together although no wire joins them.

use planner::{Options, Placement};
use port::NodeId;
use protocol::field::{Declared, TRUNK_SLACK, TrunkOutput};
use sim::{Cluster, Driver, Inputs, MILLISECOND, Setup};

const HOME: NodeId = NodeId::Controller(0);
const MODEL: &str = "node main(a, b: int) returns (x, y: int); let x = a + 1; y = b * 2; tel";

fn cluster(seed: u64) -> Cluster {
    cluster_of(MODEL, seed)
}

fn cluster_of(model: &str, seed: u64) -> Cluster {
    placed(model, seed, |blocks| Placement::numbered(1, vec![0; blocks]))
}

fn placed(model: &str, seed: u64, place: impl Fn(usize) -> Placement) -> Cluster {
    let graph = flatten::flatten(&lustre::load_text("m.lus", model, None).unwrap()).unwrap();
    let plan = planner::plan(&graph, &place(graph.blocks.len()), &Options::default()).unwrap();
    let inputs = Inputs::Live(vec![vec![0; graph.inputs.len()]]);
    let setup = Setup { inputs, tick_limit: None, ..Setup::standard(seed, vec![]) };
    Cluster::with_standbys(plan.programs, setup, false)
}

fn field(safe: Option<u64>) -> Declared {
    Declared { is_field: true, safe, ..Declared::default() }
}

/// Each driver reads the time for its inputs. Gives the ticks that each stream has saved meanwhile.
fn drive(cluster: &mut Cluster, drivers: &mut [(Driver, &[u32])], ms: u64) -> [usize; 2] {
    let before = saved(cluster);
    for _ in 0..ms / 10 {
        let now = cluster.now_ns();
        for (driver, inputs) in &mut *drivers {
            driver.scan(now, |input| inputs.contains(&input).then_some(now + 1));
        }
        cluster.run_for(10 * MILLISECOND).unwrap();
    }
    [0, 1].map(|it| saved(cluster)[it] - before[it])
}

fn saved(cluster: &Cluster) -> [usize; 2] {
    [0, 1].map(|it| cluster.saved().outputs[it].values.len())
}

fn lead(cluster: &Cluster) -> usize {
    saved(cluster)[0].abs_diff(saved(cluster)[1])
}

fn restart(cluster: &mut Cluster) {
    cluster.kill(HOME);
    cluster.start(HOME);
}

/// Runs until the two streams are level. None may stand still or lose a fifth of its rate on the way.
fn assert_levels_gently(cluster: &mut Cluster, drivers: &mut [(Driver, &[u32])]) {
    let far = lead(cluster);
    assert!(far > 200, "{far}");
    drive(cluster, drivers, 500);
    for second in 0..far / 6 {
        let ticks = drive(cluster, drivers, 1_000);
        assert!(ticks.iter().all(|&it| it >= 40), "{ticks:?} in second {second}");
        if second == 5 {
            restart(cluster);
            drive(cluster, drivers, 500);
        }
    }
    assert!(lead(cluster) <= 2, "{}", lead(cluster));
}

fn one_trunk() -> Vec<Vec<TrunkOutput>> {
    vec![[0, 1].map(|place| TrunkOutput { place, lead: 0, most: TRUNK_SLACK }).into()]
}

#[test]
fn the_outputs_of_a_trunk_are_level_again_soon_after_one_has_stalled() {
    for seed in 0..4 {
        let mut cluster = cluster(seed);
        cluster.declare_with(|_| field(None), |_, image| image.trunks = one_trunk());
        let mut drivers = [(0, &[0][..]), (1, &[1])].map(|it| (cluster.driver(HOME, it.0), it.1));
        drive(&mut cluster, &mut drivers, 1_000);
        for restarts in [false, true] {
            drive(&mut cluster, &mut drivers[..1], 3_000);
            restarts.then(|| restart(&mut cluster));
            drive(&mut cluster, &mut drivers[..1], 3_000);
            assert_eq!(lead(&cluster), TRUNK_SLACK as usize);
            drive(&mut cluster, &mut drivers, 2_000);
            assert!(lead(&cluster) <= 2, "{}", lead(&cluster));
            assert!(drive(&mut cluster, &mut drivers, 4_000).iter().all(|&it| it >= 198));
        }
    }
}

#[test]
fn so_are_they_after_a_stall_that_is_too_short_to_make_one_wait() {
    let mut cluster = cluster(1);
    cluster.declare_with(|_| field(None), |_, image| image.trunks = one_trunk());
    let mut drivers = [(0, &[0][..]), (1, &[1])].map(|it| (cluster.driver(HOME, it.0), it.1));
    drive(&mut cluster, &mut drivers, 1_000);
    drive(&mut cluster, &mut drivers[..1], 230);
    drive(&mut cluster, &mut drivers, 500);
    assert!((3..TRUNK_SLACK as usize).contains(&lead(&cluster)), "{}", lead(&cluster));
    drive(&mut cluster, &mut drivers, 15_000);
    assert!(lead(&cluster) <= 1, "{}", lead(&cluster));
}

#[test]
fn outputs_that_were_apart_before_they_became_a_trunk_come_together_with_no_stall() {
    let mut cluster = cluster(1);
    cluster.declare(|_| field(None));
    let mut drivers = [(0, &[0][..]), (1, &[1])].map(|it| (cluster.driver(HOME, it.0), it.1));
    drive(&mut cluster, &mut drivers[..1], 6_000);
    cluster.amend_field(HOME, |image| image.trunks = one_trunk());
    restart(&mut cluster);
    assert_levels_gently(&mut cluster, &mut drivers);
}

#[test]
fn inputs_that_a_restore_finds_far_apart_take_no_tick_from_two_scans() {
    let mut cluster = cluster(1);
    let declared = |safe| move |input| field((input == 0).then_some(safe));
    cluster.declare(declared(u64::MAX));
    drive(&mut cluster, &mut [], 6_000);
    let ahead = saved(&cluster)[0];
    // As after a restore, its log has no ledger for this safe value.
    cluster.declare_anew(HOME, declared(0));
    restart(&mut cluster);
    let mut drivers = [(cluster.driver(HOME, 0), &[0, 1][..])];
    drive(&mut cluster, &mut drivers, 12_000);
    let [a, b] = &cluster.saved().inputs[..] else { panic!() };
    let mut ticks = a.values.iter().zip(&b.values).skip(ahead + 10);
    assert!(ahead > 250 && ticks.len() > 200 && ticks.all(|(a, b)| a == b));
}

#[test]
fn inputs_that_were_level_at_an_upgrade_stay_whole_although_their_driver_is_late() {
    // No driver ever gives `c`, which so falls behind.
    const WITH_A_THIRD: &str =
        "node main(a, b, c: int) returns (x, y, z: int); let x = a + 1; y = b * 2; z = c; tel";
    for (model, restarts) in
        [(MODEL, false), (MODEL, true), (WITH_A_THIRD, false), (WITH_A_THIRD, true)]
    {
        let mut cluster = cluster_of(model, 1);
        cluster.declare(|_| field(None));
        let mut drivers = [(cluster.driver(HOME, 0), &[0, 1][..])];
        drive(&mut cluster, &mut drivers, 2_000);
        drive(&mut cluster, &mut [], 500);
        cluster.declare_anew(HOME, |input| field((input == 0).then_some(0)));
        restart(&mut cluster);
        drive(&mut cluster, &mut [], 2_000);
        restarts.then(|| restart(&mut cluster));
        drive(&mut cluster, &mut [], 1_000);
        assert!(lead(&cluster) > 100);
        drive(&mut cluster, &mut drivers, 6_000);
        let [a, b, ..] = &cluster.saved().inputs[..] else { panic!() };
        let mut ticks = a.values.iter().zip(&b.values);
        assert!(ticks.len() > 300 && ticks.all(|(a, b)| a == b || *a == 0), "{model}, {restarts}");
    }
}

/// The ticks of four seconds, where `a` passes three other controllers before it meets `b`.
fn ticks_with_a_detour(inputs_of_drivers: &[&[u32]]) -> usize {
    const DETOUR: &str = "node main(a, b: int) returns (x, y: int); var u, v: int;
        let u = a + 1; v = u + 1; y = v + 1; x = y + b; tel";
    let mut cluster = placed(DETOUR, 1, |_| Placement::numbered(4, vec![0, 0, 1, 2, 3, 0]));
    cluster.declare(|_| field(None));
    let drivers = inputs_of_drivers.iter().enumerate();
    let mut drivers = Vec::from_iter(drivers.map(|(seat, &it)| (cluster.driver(HOME, seat), it)));
    drive(&mut cluster, &mut drivers, 2_000);
    drive(&mut cluster, &mut drivers, 4_000)[0]
}

#[test]
fn inputs_that_are_needed_at_different_times_keep_the_rate_with_a_driver_each() {
    assert!(ticks_with_a_detour(&[&[0], &[1]]) > 190);
}

#[test]
#[ignore = "expected to fail: journal/bugs/r-one-driver-halves-the-rate.md"]
fn so_do_they_with_one_driver() {
    assert!(ticks_with_a_detour(&[&[0, 1]]) > 160);
}
