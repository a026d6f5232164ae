//! What a host has said yes to is listed by `events`, however soon that host ends.

use crate::hosts::Deployment;
use crate::outposts::{deployment, keeps};
use crate::support::{PATIENCE, eventually, signal};
use deploy::events::Command;
use deploy::{Cluster, api};
use rustix::process::Signal;
use std::sync::mpsc;

/// Reports one command after another to a host until that has gone, and gives those that it has taken.
fn report_while(it: &Deployment, host: u32, end: impl FnOnce()) -> Vec<String> {
    let (cluster, (sender, taken)) = (Cluster::read(&it.path("client")).unwrap(), mpsc::channel());
    std::thread::spawn(move || {
        let (runtime, client) = (net::runtime().unwrap(), cluster.client().unwrap());
        for tick in 0.. {
            let command = Command::plain(format!("set a to 1 at tick {tick}"));
            let report =
                client.post_json(api::supervisor(host - 1), api::COMMAND, &command, PATIENCE);
            match runtime.block_on(report) {
                Ok(()) => sender.send(command.verb).unwrap(),
                Err(net::Error::Refused { .. }) => {}
                Err(_) => return,
            }
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    });
    let first = taken.recv().unwrap();
    end();
    [first].into_iter().chain(taken).collect()
}

fn assert_listed(it: &Deployment, mut commands: Vec<String>) {
    let events = it.events("bundles/client");
    commands.retain(|text| events.iter().all(|it| it["text"] != format!("{text}, by client")));
    assert_eq!(commands, [""; 0]);
}

#[test]
fn a_host_that_waits_for_a_keeper_as_it_ends_takes_nothing_that_it_does_not_write_down() {
    let it = deployment();
    let [keeper, ending] = [0, 3].map(|host| it.hosts[host].as_ref().unwrap().pid());
    signal(keeper, Signal::STOP);
    let taken = report_while(&it, 4, || signal(ending, Signal::TERM));
    signal(keeper, Signal::CONT);
    assert!(keeps(&it, 4, "set a to 1") >= taken.len());
}

#[test]
fn a_spare_has_keepers_and_all_that_it_takes_while_it_is_retired_is_listed() {
    let it = deployment();
    let hosts = std::fs::read_to_string(it.path("hosts.toml")).unwrap();
    let hosts = hosts.replace("'west'", "'west', 'east'");
    let change = "change --bundles bundles m.lus --placement m.csv --hosts hosts.toml --yes";
    it.write(
        "hosts.toml",
        &hosts.replace("recorders = false\ncontrollers = ['east']", "spare = true"),
    );
    it.ok(change);
    it.ok("restart --dir client med-4");
    eventually("a keeper has it", || (keeps(&it, 1, r#""verb":"restart""#) > 0).then_some(()));

    it.write("hosts.toml", hosts.rsplit_once("[[host]]").unwrap().0);
    let taken = report_while(&it, 5, || drop(it.ok(change)));
    it.await_health();
    assert_listed(&it, taken);
}

#[test]
fn a_host_that_waits_for_a_keeper_before_its_upgrade_notes_who_sends_commands_meanwhile() {
    let mut it = deployment();
    let shell = |script: &str| {
        let mut shell = std::process::Command::new("sh");
        shell.current_dir(it.path(".")).args(["-c", script, env!("CARGO_BIN_EXE_lockstep")]);
        shell
    };
    let (host, mut install) = (
        shell("ln -s $0 bin && exec ./bin host h4 --data data-h4"),
        shell("cp $0 new && echo >> new && ln -sf new bin && ./new version --json"),
    );
    it.kill(4);
    it.hosts[3] = Some(crate::support::Background::spawn(host));
    it.await_health();
    let build = serde_json::from_slice(&install.output().unwrap().stdout).unwrap();
    let cluster = Cluster::read(&it.path("client")).unwrap();
    let (setter, client) = (client::Setter::new(&cluster).unwrap(), cluster.client().unwrap());
    let keeper = it.hosts[0].as_ref().unwrap().pid();
    signal(keeper, Signal::STOP);
    let order = deploy::upgrade::Restart { build, is_stop: true };
    let order = client.post_json(api::supervisor(3), deploy::upgrade::ROUTE, &order, PATIENCE);
    let () = net::runtime().unwrap().block_on(order).unwrap();
    let ticks = Vec::from_iter((1..=15).flat_map(|it| setter.set("a", &it.to_string(), PATIENCE)));
    signal(keeper, Signal::CONT);
    it.await_health();
    let events = it.events("client");
    let is_listed = |tick: &&u64| {
        let tick = format!(" at tick {tick} ");
        let has_tick = |text: &str| text.replace(',', " ").contains(&tick);
        events.iter().any(|it| it["operator"] == "client" && has_tick(it["text"].as_str().unwrap()))
    };
    assert!(ticks.len() > 10 && ticks.iter().all(|it| is_listed(&it)), "{ticks:?}: {events:#?}");
}
