//! Lamps whose writes are slow are still put out in time.

use super::*;
use field::{Driver, Output};
use std::sync::mpsc::channel;

#[test]
fn a_new_gateway_lights_no_more_lamps_than_it_can_put_out_in_time() {
    ALLOWANCES.into_iter().for_each(stall_while_lighting);
}

fn stall_while_lighting(answer_ms: &str) {
    let model = "node main() returns (lit: bool^40); let lit = true^40; tel";
    let (site, _run) = hut(model, "lit", "lit,false", "--max-age-ms 1200");
    let rows =
        String::from_iter((0..40).map(|at| format!("\nlit[{at}],coil,{at},single,{answer_ms}")));
    eventually("it is paused while it lights them", || {
        site.await_more("run", 20);
        let (device, address) = device(Limits::default());
        device.delay(Delays { write: RELAY, ..Delays::default() });
        let gateway =
            gateway(&site, address, &format!("signal,table,address,writes,answer_ms{rows}"));
        // One that began with safe values has timed them, and lights none.
        eventually("one is lit, or none will be", || match device.get(RED, 40).contains(&1) {
            true => Some(Some(())),
            false => gateway.stderr().contains("too slow for its outputs").then_some(None),
        })?;
        assert_falls_in_time(&site, &device, &mut [0; 40])
    });
}

const RELAY: Duration = ms(40);

/// Pauses the controller, and waits for these coils to go off. None if no value was live by then.
///
/// A gateway decides on a write after the last was served. Whenever it chose to light or to repeat a
/// lamp, there must have been time to put out all that were lit, and once it stops it must do little
/// else. No stall of this machine changes either.
fn assert_falls_in_time(site: &Sandbox, device: &Device, coils: &mut [u16]) -> Option<()> {
    let mut observer = Driver::open(&site.path("run")).unwrap();
    let (lamp, mut limit) = (observer.listen("lit[0]").unwrap(), None);
    site.signal("hut", Signal::STOP);
    eventually("all are off for good", || {
        observer.sample().unwrap();
        if let Output::Live { until, .. } = observer.output(lamp) {
            limit = Some(until);
            return None;
        }
        (!device.get(RED, coils.len()).contains(&1)).then_some(())
    });
    let (mut served, mut since_lit) = (Duration::ZERO, 0);
    for write in take_writes(device) {
        let lit = u32::from(coils.iter().sum::<u16>());
        since_lit = if write.words == [1] || lit == 0 { 0 } else { since_lit + 1 };
        assert!(since_lit <= 3 * coils.len(), "{lit} are left lit");
        if let (Some(limit), [1]) = (limit, &write.words[..]) {
            assert!(served + lit * RELAY <= limit, "{lit} lit at {served:?}, to fall by {limit:?}");
        }
        (coils[usize::from(write.first.address)], served) = (write.words[0], write.at);
    }
    site.signal("hut", Signal::CONT);
    limit.map(drop)
}

#[test]
fn relays_that_are_slow_only_when_they_move_all_fall_in_time() {
    ALLOWANCES.into_iter().for_each(stall_with_slow_relays);
}

fn stall_with_slow_relays(answer_ms: &str) {
    let model = "node main() returns (lit: bool^16); let lit = true^16; tel";
    let (site, _run) = hut(model, "lit", "lit,false", "--max-age-ms 3000");
    let ((device, address), mut relays) = (device(Limits::default()), [0; 16]);
    device.misbehave(move |write| {
        let last = std::mem::replace(&mut relays[usize::from(write.first.address)], write.words[0]);
        (last != write.words[0]).then_some(Fault::Slow(RELAY))
    });
    let rows =
        String::from_iter((0..16).map(|at| format!("\nlit[{at}],coil,{at},single,{answer_ms}")));
    let _gateway = gateway(&site, address, &format!("signal,table,address,writes,answer_ms{rows}"));
    let mut coils = [0; 16];
    eventually("it is paused with all of them lit", || {
        await_words(&device, RED, &[1; 16]);
        assert_falls_in_time(&site, &device, &mut coils)
    });
}

#[test]
fn a_safe_value_that_is_slow_at_the_last_moment_is_waited_for() {
    ALLOWANCES.into_iter().for_each(slow_the_safe_value);
}

fn slow_the_safe_value(answer_ms: &str) {
    let (site, _run) = hut("node main() returns (x: bool); let x = true; tel", "x", "x,false", "");
    let (device, address) = device(Limits::default());
    let (sender, requests) = channel();
    device.misbehave(move |write| {
        let _ = sender.send(write.clone());
        (write.words == [0]).then_some(Fault::Slow(ms(80)))
    });
    // Each new gateway knows only quick answers. None if the safe value began a connection, since
    // nothing then shows when it was sent.
    let wait_is_judged = || {
        site.await_more("run", 20);
        device.set(RED, &[0]);
        let _gateway = gateway(
            &site,
            address,
            &format!("signal,table,address,answer_ms\nx,coil,0,{answer_ms}"),
        );
        await_words(&device, RED, &[1]);
        requests.try_iter().for_each(drop);
        let mut before = next(&requests, |it| it.words == [1]);
        site.signal("hut", Signal::STOP);
        let safe = loop {
            match next(&requests, |_| true) {
                safe if safe.words == [0] => break safe,
                lit => before = lit,
            }
        };
        let after = next(&requests, |it| it.connection >= safe.connection);
        site.signal("hut", Signal::CONT);
        // A write is sent after the one before was answered, so no stall makes its wait look shorter.
        (before.connection == safe.connection).then(|| {
            let is_given_up = after.connection > safe.connection;
            assert!(!is_given_up || after.at >= before.at + ms(200), "{after:?} after {before:?}");
        })
    };
    (0..4).for_each(|_| eventually("a wait is judged", wait_is_judged));
}
