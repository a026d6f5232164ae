use crate::support::{Sandbox, eventually};
use crate::{RUN, column, site};
use client::replay::{Endorsement, Envelope, INTERVAL, Replay};
use deploy::Cluster;
use deploy::past::Past;
use volumes::{Column, Extent, Run, Shelf, Volume};

#[test]
fn any_variable_is_replayed_over_a_window_of_ticks_or_of_time() {
    let site = site();
    let rows = (0..60).map(|tick| format!("{tick},{},2\n", tick % 20 >= 10));
    site.write("inputs.csv", &format!("tick,on,step\n{}", String::from_iter(rows)));
    site.expect(1, "stopped early", &format!("run {RUN} --inputs inputs.csv --dir run"));
    let window = "tick,done/count,n,broken\n18,9,18,254\n19,10,19,354\n20,0,20,\n";
    assert_eq!(site.ok("replay --dir run done/count n broken --from 18 --to 21"), window);
    assert_eq!(
        site.ok("replay --dir run done sum late ring"),
        site.ok("export --dir run done sum late ring")
    );
    assert!(
        site.ok("replay --dir run").starts_with("tick,on,step,done,sum,late,ring,broken,a,b,n\n")
    );
    assert!(site.ok("replay --dir run done/* --format vcd").contains("done/count"));
    site.expect(2, "did you mean `done/count`", "replay --dir run done/cuont");

    let times = site.ok("export --dir run sum --times");
    let times =
        Vec::from_iter(column(&times, "sum@ms").into_iter().map(|it| it.parse::<i64>().unwrap()));
    let [from, to] = [20, 40].map(|tick| jiff::Timestamp::from_millisecond(times[tick]).unwrap());
    let [first, end] = [20, 40].map(|tick| times.partition_point(|&it| it < times[tick]));
    for command in ["replay", "export", "watch"] {
        let by_ticks = site.ok(&format!("{command} --dir run sum --from {first} --to {end}"));
        assert_eq!(site.ok(&format!("{command} --dir run sum --from {from} --to {to}")), by_ticks);
    }
    let mut local = site
        .command(&format!("export --dir run sum --from {}", jiff::tz::offset(2).to_datetime(from)));
    assert_eq!(
        local.env("TZ", "EET-2").output().unwrap().stdout,
        site.ok(&format!("export --dir run sum --from {first}")).as_bytes()
    );
    site.expect(2, "expected a tick, or a time", "export --dir run --from yesterday");
    site.expect(2, "--from is after --to", &format!("replay --dir run --from {to} --to 3"));
}

/// A backup in `long` with so many ticks of a sum, in a volume for each thousand, with checkpoints as a
/// checker leaves them. Returns the volumes' paths.
fn long_history(site: &Sandbox, ticks: u64) -> Vec<std::path::PathBuf> {
    let text = "node m(x: int) returns (); var sum: int; let sum = (0 -> pre sum) + x; tel";
    site.write("model.lus", text);
    site.ok("run model.lus --controllers 1 --ticks 1 --dir run");
    let (cluster, dir) = (Cluster::open(&site.path("run")).unwrap(), site.path("long"));
    let mut replay = Replay::new(cluster.model().unwrap().load().unwrap(), None, 0, None).unwrap();
    let (shelf, mut heads) = (Shelf::within(&dir), Vec::<volumes::Head>::new());
    for next in (1_000..=ticks).step_by(1_000) {
        let checkpoint =
            heads.last().filter(|_| replay.tick().is_multiple_of(INTERVAL)).map(|head| {
                let state = replay.interpreter.checkpoint(&replay.model, vec![Some(1)]).unwrap();
                let (state, rests_on) =
                    (state.to_bytes(&replay.model), vec![(head.contents.number, head.name)]);
                let digest = Endorsement::digest(replay.tick(), &state);
                let endorsement = Some(Endorsement { digest, sound_below: 0 });
                Envelope { state, rests_on, findings: Vec::new(), endorsement }.bytes()
            });
        let extent = Extent { column: Column::Input(0), next, last_ms: Some(1), stop: None };
        let run = Run { values: vec![1; 1_000], times_ms: vec![1; 1_000], ..Run::default() };
        let checkpoint = checkpoint.as_deref().map(|it| (replay.tick(), it));
        let volume = Volume::after(
            heads.last(),
            [(extent, run)].into_iter(),
            Vec::new(),
            volumes::Marks { checkpoint, base: None },
        );
        shelf.put(&volume).unwrap();
        heads.extend(volume.head());
        (0..1_000).for_each(|_| _ = replay.step(&[Some(1)]));
    }
    let mut past = Past { editions: cluster.editions().unwrap(), ..Past::default() };
    past.close((&cluster.manifest, &cluster.settings), vec![heads[heads.len() - 1].name], |_| {
        (0..ticks, None)
    });
    cluster.ended(past, tempfile::tempdir().unwrap().into()).write_backup(&dir).unwrap();
    heads.iter().map(|head| shelf.path(head.name)).collect()
}

#[test]
fn a_replay_reads_no_input_from_before_the_last_checkpoint() {
    let site = Sandbox::new();
    let volumes = long_history(&site, 16_000);
    let replay = |tick: u64| format!("replay --dir long sum --from {tick} --to {}", tick + 1);
    std::fs::remove_file(&volumes[10]).unwrap();
    assert_eq!(site.ok(&replay(12_500)), "tick,sum\n12500,12501\n");
    assert_eq!(site.ok(&replay(9_999)), "tick,sum\n9999,10000\n");
    site.expect(1, "volume", &replay(11_500));
    site.expect(1, "volume", "verify --dir long");
}

#[test]
fn a_broken_assert_raises_an_alarm_while_the_run_goes_on() {
    let site = Sandbox::new();
    site.write("model.lus", "node m(x: int) returns (y: int);\nlet\nassert x < 5;\ny = x; tel");
    let _run = site.start("model.lus --controllers 1");
    let first = site.ok("set --dir run x 7");
    site.ok("set --dir run x 0");
    let alarm = eventually("status raises the alarm", || {
        site.status()?["alarms"]
            .as_array()?
            .iter()
            .find(|it| it["kind"] == "broken_assert")
            .cloned()
    });
    let text = alarm["text"].as_str().unwrap();
    assert!(text.contains("model.lus:3") && text.contains(first.trim()), "{text}");
    site.await_more("run", 10);
}

#[test]
fn the_reference_takes_an_export_whose_columns_end_unevenly_but_no_hole() {
    let site = site();
    site.write("inputs.csv", "tick,on,step\n0,true,1\n1,true,\n2,true,\n3,true,\n");
    let trace = site.ok("reference model.lus --inputs inputs.csv");
    assert_eq!(
        [column(&trace, "sum"), column(&trace, "late")],
        [["2", "", "", ""], ["7", "8", "2", ""]]
    );
    site.write("inputs.csv", "tick,on,step\n0,true,1\n1,true,\n2,true,1\n");
    site.expect(2, "inputs.csv:3", "reference model.lus --inputs inputs.csv");
}
