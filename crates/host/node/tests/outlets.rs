//! Apart from other tests, since a child process would hold their ports' locks for a moment.

use node::medium::Outlets;
use std::io::{self, Write};
use std::net::UdpSocket;
use std::process::Command;
use std::time::Duration;

/// Runs itself again in a network of its own, with a wire on which nobody answers.
#[test]
fn powered_off_peers_hold_up_no_datagram_to_a_live_one() {
    const INSIDE: &str = "LOCKSTEP_TEST_NETWORK";
    const WIRE: &str = "ip link set lo up && ip link add near up type veth peer name far && \
                        ip link set far up && ip address add 192.0.2.1/24 dev near && exec \"$@\"";
    if std::env::var_os(INSIDE).is_none() {
        let isolated = || {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--net", "sh", "-c", WIRE, "sh"]).env(INSIDE, "1");
            command
        };
        if !isolated().arg("true").status().is_ok_and(|status| status.success()) {
            return io::stderr().write_all(b"skipped: cannot make a network namespace\n").unwrap();
        }
        let mut again = isolated();
        again.arg(std::env::current_exe().unwrap()).arg("powered_off_peers");
        return assert!(again.status().unwrap().success());
    }
    let (live, mut outlets) =
        (UdpSocket::bind("127.0.0.1:0").unwrap(), Outlets::new([0; 4].into()));
    live.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    for dead in (2..200).cycle().take(30_000) {
        outlets.send(([192, 0, 2, dead], 7_401).into(), &[0; 1_000]);
    }
    outlets.send(live.local_addr().unwrap(), b"here");
    assert_eq!(live.recv(&mut [0; 8]).unwrap(), 4);
}
