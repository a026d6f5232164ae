//! No write arrives late through a router or a tunnel.

use super::*;
use crate::support::skip;
use std::process::Command;

const MODEL: &str = "node main() returns (x: bool); let x = true; tel";
const HEADER: &str =
    "signal,table,address,answer_ms,timeout_ms,watchdog_ms,route,idle_ms,max_requests";

#[test]
fn a_device_with_outputs_needs_a_direct_route_or_an_idle_time_that_fits_the_age_limit() {
    let site = files(MODEL, "x", "x,false");
    let map = |cells| format!("{HEADER}\nx,coil,0,5,30,200,{cells}");
    for (cells, cause) in [
        ("", "give `route` as direct"),
        ("any", "or else `idle_ms`"),
        ("direct,100", "give only the one"),
        (",20", "would drop its connection between two requests"),
        (",100,1", "a `max_requests` above 1"),
        (",5000", "`x` would outlast the lamps' age limit"),
    ] {
        assert_refused(&site, "", &map(cells), &[cause]);
    }
    ["direct", "any,100"].into_iter().for_each(|cells| drop(plan(&site, 0, "", &map(cells))));
}

/// Such a device may not have heard of the connection yet, so it could not drop it.
#[test]
fn with_an_idle_time_a_lamp_is_lit_only_after_an_answer_and_with_no_help_from_the_kernel() {
    let (site, _run) = hut(
        MODEL,
        "x",
        "x,false",
        "--max-age-ms 2000",
        &format!("{HEADER}\nx,coil,0,5,150,500,,200"),
    );
    let (device, address) = device(Limits::default());
    let gateway = gateway(&site, address);
    await_words(&device, RED, &[1]);
    let mut drops = 3;
    device.misbehave(move |it| {
        (it.is_write && drops > 0).then(|| (drops -= 1, Fault::Dropped(ms(1))).1)
    });
    let mut record = Vec::new();
    eventually("it is lit on a fourth connection", || {
        record.extend(device.take_record());
        record.last().filter(|it| it.connection >= 3 && it.is_write).map(drop)
    });
    for own in record.chunk_by(|a, b| a.connection == b.connection) {
        assert!(!own[0].is_write || own[0].words == [0], "{own:?}");
    }
    assert!(gateway.children().is_empty());
}

#[test]
fn a_route_that_is_declared_direct_and_does_not_look_so_gets_only_safe_values() {
    let check =
        Command::new("unshare").args(["-rn", "ip", "tuntap", "add", "mode", "tun"]).output();
    if !check.is_ok_and(|it| it.status.success()) {
        return skip("this user cannot make networks and tunnels");
    }
    let (site, _run) =
        hut(MODEL, "x", "x,false", "--max-age-ms 2000", "signal,table,address\nx,coil,0");
    for (route, cause) in [
        ("cable", None),
        ("router", Some("it is reached through a router")),
        ("tun", Some("through `near`, which is no plain Ethernet link")),
        ("tap", Some("through `near`, which is no plain Ethernet link")),
    ] {
        let mut network = Command::new("unshare");
        network.args(["-rn", "python3", "-c", include_str!("distant_device.py"), route]);
        network.args([env!("CARGO_BIN_EXE_lockstep"), "modbus", "--dir", "run", "--reach"]);
        network.arg(format!("{DEVICE}=10.9.1.2:5020")).current_dir(site.path(""));
        let network = Background::spawn(network);
        let coils = Vec::from_iter(std::iter::from_fn(|| network.line()));
        let told = network.stderr();
        assert_eq!(coils.len(), 50, "{route}: {told}");
        assert_eq!(coils.contains(&"1".into()), cause.is_none(), "{route}: {told}");
        assert!(told.contains(cause.unwrap_or_default()), "{route}: {told}");
    }
}
