//! What is in a host's bundle.

use deploy::{Config, Deployment, HostBundle, ModelText, Planned, Wishes, bundles};
use planner::{Options, Placement};
use rand::{Rng, SeedableRng, rngs::StdRng};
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
    let graph =
        flatten::flatten(&lustre::load_text("line.lus", &(text + "tel"), None).unwrap()).unwrap();
    let placement = Placement::numbered(count, (0..count).chain(0..count).collect());
    let options = Options::default();
    let plan = planner::plan(&graph, &placement, &options).unwrap();
    let model = ModelText { main: "line".into(), files: Vec::new() };

    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("hosts.toml");
    fs::write(&file, String::from_iter((0..hosts).map(|n| format!("[[host]]\nname = 'h{n}'\n"))))
        .unwrap();
    let wishes =
        Wishes { file: None, random: true, ticks: None, seed: 1, conditions: options.conditions };
    let planned = Planned { model, graph, placement, options, plan };
    bundles::write(&dir.path().join("out"), &planned, &Deployment::load(&file).unwrap(), &wishes)
        .unwrap();
    dir
}

/// The most bytes and the most neighbours that any host has.
fn largest_host(hosts: u32) -> (u64, usize) {
    let dir = bundle_line(hosts);
    let bundles = Vec::from_iter(
        fs::read_dir(dir.path().join("out/hosts")).unwrap().map(|it| it.unwrap().path()),
    );
    let bytes = |bundle| {
        fs::read_dir(bundle).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum()
    };
    let neighbours = |bundle: &Path| HostBundle::open(bundle, bundle).unwrap().neighbours().len();
    (
        bundles.iter().map(bytes).max().unwrap(),
        bundles.iter().map(|it| neighbours(it)).max().unwrap(),
    )
}

#[test]
fn a_host_does_not_grow_with_the_cluster() {
    let (small, large) = (largest_host(8), largest_host(40));
    // Numbers are varints, so some take a byte more.
    assert!(large.0 < small.0 * 11 / 10 && large.1 == small.1, "{small:?} {large:?}");
}

#[test]
fn a_damaged_node_file_never_panics_its_decoder() {
    let dir = bundle_line(1);
    let path = dir.path().join("out/hosts/h0");
    let bundle = HostBundle::open(&path, &path).unwrap();
    let (mut random, mut refused) = (StdRng::seed_from_u64(1), 0);
    for (_, _, config) in bundle.nodes(Path::new("ports")) {
        let decodes = |bytes: &[u8]| match config {
            Config::Controller(_) => {
                postcard::from_bytes::<node::controller::Config>(bytes).is_ok()
            }
            Config::Medium(_) => postcard::from_bytes::<node::medium::Config>(bytes).is_ok(),
            Config::Feeder(_) => postcard::from_bytes::<node::feeder::Config>(bytes).is_ok(),
            Config::Recorder(_) => postcard::from_bytes::<recorder::Config>(bytes).is_ok(),
        };
        let whole = config.bytes();
        assert!(decodes(&whole));
        for _ in 0..200 {
            let mut bytes = whole.clone();
            let at = random.random_range(0..bytes.len());
            bytes.splice(
                at..=at,
                random.random::<[u8; 9]>().into_iter().take(random.random_range(0..9)),
            );
            refused += u32::from(!decodes(&bytes));
        }
    }
    assert!(refused > 1000, "{refused}");
}
