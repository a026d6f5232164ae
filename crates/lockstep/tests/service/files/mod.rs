//! The files of runs, bundles and backups: which are trusted, and which are deleted.

mod copies;
mod dead_host;
mod decided;
mod declarations;
mod every_file;
mod foreign;
pub mod gathered;
mod lagging;
mod little_room;
mod replaced;
mod restored;
mod strays;
mod undone;

use crate::hosts::Deployment;
use crate::support::{Sandbox, eventually};
use std::fs;
use std::process::Command;

const MODEL: &str = "node main(track: bool) returns (proceed: bool; sum: int);
let
  proceed = not track;
  sum = 0 -> pre sum + 1;
tel
";
const PLAN: &str = "model.lus --controllers 1";

fn site() -> Sandbox {
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    site.write("safe.csv", "signal,value\ntrack,true\nproceed,false\n");
    site
}

/// Of a file or a directory, in place of any directory that is there.
pub fn copy(site: &Sandbox, from: &str, to: &str) {
    let _ = fs::remove_dir_all(site.path(to));
    let copied = Command::new("cp").arg("-a").args([site.path(from), site.path(to)]).status();
    assert!(copied.unwrap().success());
}

/// As to another file system, and back.
fn move_data(site: &Sandbox, host: usize) {
    copy(site, &format!("data-h{host}"), "moved");
    copy(site, "moved", &format!("data-h{host}"));
}

/// h1 to h3 have the recorders, and h4 has the controller.
fn write_hosts(site: &Sandbox) {
    let host = |n| {
        let part = if n == 4 { "recorders = false" } else { "controllers = []" };
        format!("[[host]]\nname = 'h{n}'\naddress = '{}.{n}'\n{part}\n", site.subnet())
    };
    site.write("hosts.toml", &String::from_iter((1..=4).map(host)));
}

fn deployment() -> Deployment {
    let site = site();
    write_hosts(&site);
    Deployment::begin(site, 4, PLAN)
}

fn change(it: &Deployment) {
    it.ok(&format!("change --bundles bundles {PLAN} --hosts hosts.toml --yes"));
    it.await_more(5);
}

/// Ends these hosts as a power cut would, and waits until their nodes have ended too.
pub fn cut_power(it: &mut Deployment, hosts: impl IntoIterator<Item = usize>) {
    let all = Vec::from_iter(hosts.into_iter().filter_map(|host| it.hosts[host - 1].take()));
    let nodes = Vec::from_iter(all.iter().flat_map(|host| host.children()));
    drop(all);
    let are_dead = || !nodes.iter().any(|&pid| crate::support::is_alive(pid));
    eventually("their nodes are dead", || are_dead().then_some(()));
}

fn await_word(it: &Deployment, host: usize, words: &str) {
    let host = it.hosts[host - 1].as_ref().unwrap();
    eventually(&format!("it says `{words}`"), || host.stderr().contains(words).then_some(()));
}
