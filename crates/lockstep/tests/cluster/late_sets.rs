//! How a `set` is read, and one that the network has held back.

use crate::support::{PATIENCE, Sandbox, eventually};
use node::feeder::api::{LEAD_PATH, NOT_LEADING, OVERTAKEN, SET_PATH, SetReply, SetRequest};

#[test]
fn a_negative_real_with_an_exponent_is_no_option() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(x: real) returns (y: bool); let y = x < 0.0; tel");
    let _run = site.start("m.lus --controllers 1");
    let tick: u64 = site.ok("set x -1e-7 --dir run").trim().parse().unwrap();
    site.await_saved(tick + 1);
    assert!(site.ok("export --dir run y").contains(&format!("\n{tick},true\n")));
}

#[test]
fn a_request_that_arrives_after_a_later_one_was_confirmed_is_refused() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(x: int) returns (y: int); let y = x; tel");
    site.write("m.csv", "signal,controller\nx,west\ny,west\n");
    let _run = site.start("m.lus --placement m.csv --standby");
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let feeder = cluster.manifest.feeders[cluster.manifest.inputs[0].feeder as usize].endpoint;
    let (client, runtime) = (cluster.client().unwrap(), net::runtime().unwrap());
    let lead = |to: &str| {
        eventually("it leads", || {
            site.output(&format!("switch --dir run {to}"));
            let ticket = runtime.block_on(client.post_json::<u64>(feeder, LEAD_PATH, &0, PATIENCE));
            (ticket.is_ok() == (to == "--home")).then_some(ticket.ok())
        })
    };

    for is_at_standby in [false, true] {
        let held_back = SetRequest { input: 0, bits: 1, id: None, ticket: lead("--home") };
        is_at_standby.then(|| lead("west"));
        eventually("it is set", || site.output("set --dir run x 2").status.success().then_some(()));
        lead("--home");
        let answer = client.post_json::<SetReply>(feeder, SET_PATH, &held_back, PATIENCE);
        let answer = runtime.block_on(answer);
        assert!(matches!(answer, Err(net::Error::Refused { status: OVERTAKEN, .. })));
    }
    site.await_more("run", 10);
    assert!(!site.ok("export --dir run y").contains(",1\n"));
}

/// That one would have precedence, and so hold up all others.
#[test]
fn a_refused_request_that_has_been_given_up_takes_no_further_ticket() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(x: int) returns (y: int); let y = x; tel");
    let _run = site.start("m.lus --controllers 1");
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let ticket = || {
        let (client, feeder) = (cluster.client().unwrap(), cluster.manifest.feeders[0].endpoint);
        // A starved feeder cannot vouch for the lead, and then gives no ticket out.
        eventually("it leads", || {
            let answer = client.post_json::<u64>(feeder, LEAD_PATH, &0, PATIENCE);
            match net::runtime().unwrap().block_on(answer) {
                Err(net::Error::Refused { status: NOT_LEADING, .. }) => None,
                answer => Some(answer.unwrap()),
            }
        })
    };
    let last = std::sync::OnceLock::new();
    let is_given_up = || {
        let was_overtaken = last.get().is_some();
        last.get_or_init(|| {
            site.ok("set --dir run x 2");
            ticket()
        });
        was_overtaken
    };
    let outcome =
        client::Setter::new(&cluster).unwrap().unless(&is_given_up).set("x", "1", PATIENCE);
    assert!(matches!(outcome, Err(client::Error::NotSet { .. })), "{outcome:?}");
    assert_eq!(ticket(), last.get().unwrap() + 1);
}
