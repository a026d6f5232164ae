//! What an unbroken watch has seen is latched exactly, and a break in one is latched once.

mod breaks;
mod counts;
mod flags;
mod leaps;
mod loans;
mod reports;
mod resumes;
mod takeovers;

use crate::track::{HOME, READERS, STANDBY, Track, recorder};

const YARD: &str = "node main(tracks: bool^512) returns (x: bool); let x = not tracks[0]; tel";

fn stalled(seed: u64, has_standby: bool) -> Track {
    let mut track = Track::new(seed, has_standby, 0.0);
    READERS[..1 + usize::from(has_standby)].iter().for_each(|&it| track.cluster.pause(it, true));
    track.run(2_000);
    track
}

/// A train passes in 40 ms, and only this instance's driver reports it.
fn train_for_one(track: &mut Track, instance: usize, is_other_silent: bool) {
    let mut other = track.drivers[1 - instance].take();
    track.is_occupied = true;
    for _ in 0..4 {
        let now_ns = track.cluster.now_ns();
        other.iter_mut().filter(|_| !is_other_silent).for_each(|it| it.scan(now_ns, |_| Some(0)));
        track.run(10);
    }
    (track.is_occupied, track.drivers[1 - instance]) = (false, other);
}

/// For one scan, of these instances' drivers.
fn report(track: &mut Track, instances: &[usize], has_train: impl Fn(u32) -> bool) {
    for &instance in instances {
        let driver = track.drivers[instance].as_mut().unwrap();
        driver.scan(track.cluster.now_ns(), |input| Some(has_train(input).into()));
    }
    track.run(10);
}

/// These drivers report a train. The standby passes it on, hears nothing more, and loses power.
fn tell_once(track: &mut Track, witnesses: &[usize]) {
    (0..3).map(recorder).chain([HOME]).for_each(|node| track.cluster.cut(node, STANDBY));
    report(track, witnesses, |input| input == 0);
    track.run(100);
    track.cluster.cut_power(STANDBY);
    track.drivers[1] = None;
}
