//! What is in a host's bundle.

use deploy::{Config, FieldSettings, HostBundle, ModelText};
use planner::{Options, Placement};
use provision::{Deployment, Planned, RunOptions, bundles};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use std::fmt::Write;
use std::fs;
use std::path::Path;
use tempfile::TempDir;

const PER_HOST: u32 = 60;

/// A line of controllers, each with an input and an output.
fn bundle_line(hosts: u32) -> TempDir {
    let count = hosts * PER_HOST;
    let list = |prefix| Vec::from_iter((0..count).map(|n| format!("{prefix}{n}"))).join(", ");
    let mut text = format!("node line({}: int) returns ({}: int);\nlet\n", list("x"), list("y"));
    (0..count).for_each(|n| {
        writeln!(text, "y{n} = x{n} + (0 -> pre y{});", n.saturating_sub(1)).unwrap()
    });
    let placement = Placement::numbered(count, (0..count).chain(0..count).collect());
    bundle(&(text + "tel"), placement, hosts, Default::default())
}

fn bundle(text: &str, placement: Placement, hosts: u32, field: FieldSettings) -> TempDir {
    let graph = flatten::flatten(&lustre::load_text("line.lus", text, None).unwrap()).unwrap();
    let options = Options::default();
    let model = ModelText { main: "line".into(), files: Vec::new(), dialect: Default::default() };

    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("hosts.toml");
    fs::write(&file, String::from_iter((0..hosts).map(|n| format!("[[host]]\nname = 'h{n}'\n"))))
        .unwrap();
    let deployment = Deployment::load(&file).unwrap();
    let hosts = deployment.hosts_for(&graph, &placement).unwrap();
    let plan = planner::plan_for(&graph, &placement, hosts, &options).unwrap();
    let run_options = RunOptions {
        keep_seconds: None,
        file: None,
        random: true,
        ticks: None,
        seed: 1,
        field,
        ages_ms: Vec::new(),
        conditions: options.conditions,
        standby: false,
    };
    let planned = Planned { model, graph, placement, options, plan };
    bundles::write(&dir.path().join("out"), &planned, &deployment, &run_options, None).unwrap();
    dir
}

/// The most bytes and the most addresses of others that any host has.
fn largest_host(hosts: u32) -> (u64, usize) {
    let dir = bundle_line(hosts);
    let bundles = Vec::from_iter(
        fs::read_dir(dir.path().join("out/hosts")).unwrap().map(|it| it.unwrap().path()),
    );
    let bytes = |bundle| {
        fs::read_dir(bundle).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum()
    };
    let neighbours =
        |bundle: &Path| HostBundle::open(bundle, bundle).unwrap().share.acquaintances().len();
    (
        bundles.iter().map(bytes).max().unwrap(),
        bundles.iter().map(|it| neighbours(it)).max().unwrap(),
    )
}

#[test]
fn a_host_grows_with_the_cluster_only_by_the_addresses_of_other_recorders() {
    let (small, large) = (largest_host(7), largest_host(40));
    assert!(large.0 < small.0 + 500 * (large.1 - small.1) as u64, "{small:?} {large:?}");
}

/// A long scan is stored in pieces, which end only where a variable does.
#[test]
fn a_controller_knows_the_parts_of_a_variable_whichever_others_it_lacks() {
    let text = "node line(a: int; b: int^4) returns (y: int); let y = a; tel";
    let inputs = ["a", "b[1]", "b[3]"].map(String::from).into();
    let field = FieldSettings { inputs, ..Default::default() };
    let dir = bundle(text, Placement::numbered(1, vec![0; 3]), 1, field);
    let path = dir.path().join("out/hosts/h0");
    let bundle = HostBundle::open(&path, &path).unwrap();
    let parts = bundle.nodes(Path::new("ports")).flat_map(|(_, _, config)| match config {
        Config::Controller(it) => it.job.field.inputs,
        _ => Vec::new(),
    });
    assert_eq!(parts.map(|it| it.declared.continues).collect::<Vec<_>>(), [false, false, true]);
}

/// `whole` with a byte changed, dropped, or replaced by several.
fn mutated(whole: &[u8], random: &mut StdRng) -> Vec<u8> {
    let (mut bytes, at) = (whole.to_vec(), random.random_range(0..whole.len()));
    let noise = random.random::<[u8; 9]>();
    bytes.splice(at..=at, noise.into_iter().take([0, 1, 1, 2, 9][random.random_range(0..5)]));
    bytes
}

/// A binary file with its checksum made right again, so that the decoder behind it is reached.
fn resealed(mut bytes: Vec<u8>) -> Vec<u8> {
    let checksum = deploy::stored::checksum(bytes[0].into(), &bytes[12..]);
    bytes[4..12].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

#[test]
fn a_changed_node_file_is_refused_and_never_panics_its_decoder() {
    fn loads<T: DeserializeOwned>(file: &Path, bytes: &[u8]) -> bool {
        fs::write(file, bytes).unwrap();
        deploy::read::<T>(file).is_ok()
    }
    let dir = bundle_line(1);
    let (path, file) = (dir.path().join("out/hosts/h0"), dir.path().join("node"));
    let bundle = HostBundle::open(&path, &path).unwrap();
    let (mut random, mut refused) = (StdRng::seed_from_u64(1), 0);
    for (_, _, config) in bundle.nodes(Path::new("ports")).collect::<Vec<_>>() {
        let loads = match config {
            Config::Controller(_) => loads::<node::controller::Config>,
            Config::Medium(_) => loads::<node::medium::Config>,
            Config::Feeder(_) => loads::<node::feeder::Config>,
            Config::Recorder(_) => loads::<recorder::Config>,
        };
        let whole = config.bytes();
        assert!(loads(&file, &whole));
        for _ in 0..50 {
            let bytes = mutated(&whole, &mut random);
            assert_eq!(loads(&file, &bytes), bytes == whole);
            refused += u32::from(!loads(&file, &resealed(bytes)));
        }
    }
    assert!(refused > 250, "{refused}");
}

/// As release 0.4.0 wrote it. No checksum then keeps a changed file from the code that reads it.
fn unlist(path: &Path) {
    let mut all: serde_json::Map<_, _> = deploy::stored::read_json(path).unwrap();
    all.retain(|key, _| !["checksum", "inventory"].contains(&key.as_str()));
    deploy::stored::write_json(path, &all).unwrap();
}

#[test]
fn no_changed_file_of_a_deployment_panics_its_reader() {
    change_each_file(false);
}

#[test]
fn no_changed_file_of_a_bundle_with_no_inventory_panics_its_reader() {
    change_each_file(true);
}

fn change_each_file(is_unlisted: bool) {
    let dir = bundle_line(3);
    let [file, host, client] =
        ["hosts.toml", "out/hosts/h0", "out/client"].map(|it| dir.path().join(it));
    let loads = |path: &Path| match path {
        _ if path == file => Deployment::load(&file).is_ok(),
        _ if path.ends_with("atlas.bin") => deploy::read::<deploy::PlanInfo>(path).is_ok(),
        _ if path.ends_with("manifest.bin") => deploy::read::<deploy::Manifest>(path).is_ok(),
        _ if path.ends_with("disk.json") => {
            HostBundle::open(&host, &host).unwrap().read_record().is_ok_and(|it| it.is_some())
        }
        _ => HostBundle::open(&host, &host).is_ok_and(|it| net::Client::new(&it.network).is_ok()),
    };
    HostBundle::open(&host, &host).unwrap().write_record(&Default::default()).unwrap();
    assert!(loads(Path::new("disk.json")));
    let of_host =
        ["share.bin", "network.json", "settings.json", "disk.json"].map(|it| host.join(it));
    let of_client = ["manifest.bin", "atlas.bin"].map(|it| client.join(it));
    let mut random = StdRng::seed_from_u64(2);
    for path in of_host.iter().chain(&of_client).chain([&file]) {
        // A start gives the bundle an inventory again.
        if is_unlisted {
            of_host[1..].iter().for_each(|it| unlist(it));
        }
        let (whole, mut refused) = (fs::read(path).unwrap(), 0);
        for _ in 0..300 {
            let bytes = mutated(&whole, &mut random);
            let binary = path.extension().is_some_and(|it| it == "bin");
            fs::write(path, if binary { resealed(bytes) } else { bytes }).unwrap();
            refused += u32::from(!loads(path));
        }
        fs::write(path, whole).unwrap();
        assert!(loads(path) && refused > 30, "{}: {refused}", path.display());
        assert!(!is_unlisted || !path.ends_with("share.bin") || refused < 270, "{refused}");
    }
}
