//! A change that is interrupted at each of its steps, with each host in turn at fault.

use crate::change::*;
use crate::hosts::{CHANGE, Deployment};
use crate::interruptions::signal_host;
use crate::support::{Background, await_hold, eventually, signal};
use rustix::process::Signal;
use std::sync::Mutex;
use std::time::Duration;

const AT_ONCE: usize = 9;
/// Longer than a change waits for a zone's third recorder.
const LATENESS: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Debug)]
enum Step {
    Staged,
    Held,
    Decided,
    Switched,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// The host dies with the command.
    Dead,
    /// It stands still for a moment. The command then dies, and so does another host.
    Late,
    /// It dies, and a second command overtakes the first.
    Second,
}

#[test]
fn the_streams_move_again_and_the_dead_host_is_replaced_whenever_a_change_is_interrupted() {
    let mut cases = Vec::new();
    for step in [Step::Staged, Step::Held, Step::Decided, Step::Switched] {
        for fault in [Fault::Dead, Fault::Late, Fault::Second] {
            cases.extend((0..3).map(|seat| (step, fault, seat)));
        }
    }
    let cases = Mutex::new(cases);
    let next = || cases.lock().unwrap().pop();
    std::thread::scope(|scope| {
        for _ in 0..AT_ONCE {
            scope.spawn(|| {
                while let Some(case) = next() {
                    let named = std::thread::Builder::new().name(format!("{case:?}"));
                    named.spawn(move || interrupt(case)).unwrap().join().unwrap();
                }
            });
        }
    });
}

fn reach(it: &Deployment, change: &Background, step: Step, host: usize) {
    let file = match step {
        Step::Staged => format!("data-h{host}/next/share.bin"),
        Step::Held => return await_hold(it.hosts[host - 1].as_ref().unwrap(), change),
        Step::Decided => format!("data-h{}/recorders/rec-0a/successor", it.seats()[0]),
        Step::Switched => format!("data-h{host}/opening.bin"),
    };
    await_step(it, change, &file);
}

fn interrupt((step, fault, seat): (Step, Fault, usize)) {
    let mut it = Deployment::new(3, true);
    let (seats, mut change) = (it.seats(), it.spawn(CHANGE));
    let (host, mut dead) = (seats[seat], seats[seat]);
    reach(&it, &change, step, host);
    match fault {
        Fault::Dead => it.kill(dead),
        Fault::Late => {
            signal_host(&it, host, Signal::STOP);
            std::thread::sleep(LATENESS);
            signal(change.pid(), Signal::KILL);
            dead = seats[(seat + 1) % 3];
            it.kill(dead);
            signal_host(&it, host, Signal::CONT);
        }
        Fault::Second => {
            signal(change.pid(), Signal::STOP);
            it.kill(dead);
            it.spawn(CHANGE).exit_code();
            signal(change.pid(), Signal::CONT);
            change.exit_code();
        }
    }
    drop(change);
    it.await_more(150);
    eventually("status has the two others", || {
        let status = it.status_of("client")?;
        let hosts = status["hosts"].as_array()?.iter();
        (hosts.filter(|it| it["pid"].is_u64()).count() == 2).then_some(())
    });

    it.ok(&format!("replace h{dead} --bundles bundles"));
    it.make_change();
    it.copy(&format!("bundles/hosts/h{dead}@1"), &format!("h{dead}"));
    it.wipe(dead);
    it.start(dead);
    it.await_health();
    let editions = deploy::Cluster::open(&it.path("client")).unwrap().editions().unwrap();
    assert_sums(&it, "client", Some(editions[1].from as usize));
}
