use crate::change::{NEW, OLD, assert_sums, site_with_new_model};
use crate::support::{Sandbox, eventually, signal};
use crate::{RUN, await_more, column, site};
use rustix::process::Signal;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

#[test]
fn a_backup_of_a_running_cluster_is_read_verified_and_started_from_with_regions_far_apart() {
    let site = site();
    let run = site.spawn(&format!("run {RUN} --dir run"));
    await_more(&site, "run", "sum", 40);
    site.ok("set --dir run step 4");
    await_more(&site, "run", "sum", 80);
    eventually("the regions are far apart", || {
        let [sum, ring] = ["sum", "ring"].map(|it| await_more(&site, "run", it, 0));
        (sum > ring + 40).then_some(())
    });
    site.ok("backup --dir run --out copy");
    site.expect(2, "not empty", "backup --dir run --out run/recorders");
    let (copied, later) = (site.ok("export --dir copy"), site.ok("export --dir run"));
    signal(run.pid(), Signal::KILL);
    drop(run);
    let saved = |trace, name| {
        Vec::from_iter(column(trace, name).into_iter().take_while(|it| !it.is_empty()))
    };
    assert!(saved(&copied, "sum").len() > saved(&copied, "ring").len() + 20);
    site.ok("verify --dir copy");
    site.expect(2, "is a backup", "status --dir copy");
    assert_eq!(site.ok("watch --dir copy sum").lines().count(), saved(&copied, "sum").len());

    let _run = site.spawn("run model.lus --controllers 2 --dir copy");
    await_more(&site, "copy", "ring", 60);
    await_more(&site, "copy", "sum", 31);
    let resumed = site.ok("export --dir copy");
    for name in ["done", "sum", "late", "ring", "broken"] {
        assert!(saved(&later, name).starts_with(&saved(&copied, name)), "{name}");
        assert!(saved(&resumed, name).starts_with(&saved(&copied, name)), "{name}");
    }
    assert!(saved(&resumed, "sum").len() > saved(&copied, "sum").len() + 30);
    assert_eq!(saved(&resumed, "broken").len(), 20, "a stream that has stopped stays so");
    assert!(
        site.ok("watch --dir copy broken").ends_with("stopped: division by zero at model.lus:10\n")
    );
    let inputs = site.ok("export --dir copy --inputs");
    assert_eq!(saved(&inputs, "step").last(), Some(&"4"));
    site.ok("verify --dir copy");
}

#[test]
fn a_pruned_run_comes_forward_with_what_it_has_kept() {
    let site = site();
    site.expect(1, "stopped early", &format!("run {RUN} --random-inputs --ticks 70 --dir run"));
    site.ok("prune --dir run --before 30");
    let kept = site.ok("export --dir run sum");
    site.ok("backup --dir run --out copy");
    site.expect(1, "stopped early", &format!("run {RUN} --random-inputs --ticks 90 --dir copy"));
    let all = site.ok("export --dir copy sum");
    assert!(
        all.starts_with(&kept) && all.starts_with("tick,sum\n30,") && all.lines().count() == 61
    );
    site.expect(2, "pruned below tick 30", "export --dir copy sum --from 29");
    site.expect(2, "pruned below tick 30", "watch --dir copy sum --from 29");
    assert_eq!(site.ok("watch --dir copy sum").lines().count(), 60);
    site.ok("verify --dir copy");
}

#[test]
fn a_backup_is_brought_up_to_date_across_a_change_with_only_what_it_lacks_and_never_by_another_run()
{
    let site = site_with_new_model();
    let _run = site.spawn(&format!("run {OLD} --random-inputs --dir run"));
    let back_up = || {
        await_more(&site, "run", "sum", 10);
        site.ok("backup --dir run --out copy");
        let files = volumes::Shelf::within(&site.path("copy")).files();
        BTreeSet::from_iter(files.map(|it| (it.metadata().unwrap().modified().unwrap(), it)))
    };
    let (first, saved) = (back_up(), assert_sums(&site, "copy", None));
    assert_eq!(back_up().len(), first.len(), "the last volume gives way to a longer one");
    let tick = site.ok(&format!("change --dir run {NEW} --yes")).trim().parse().unwrap();
    let [before, after] = [(); 2].map(|()| back_up());
    assert_eq!([before.difference(&after).count(), after.difference(&before).count()], [1, 1]);
    let later = assert_sums(&site, "copy", Some(tick));
    assert!(later.starts_with(&saved) && later.len() > tick + 10);

    site.ok(&format!("run {NEW} --random-inputs --ticks 5 --dir other"));
    site.expect(2, "does not go on from the backup", "backup --dir other --out copy");
    assert_eq!(assert_sums(&site, "copy", Some(tick)), later);
}

#[test]
fn a_prune_after_a_change_frees_the_earlier_outputs_and_leaves_the_rest_to_be_read_and_verified() {
    let site = site_with_new_model();
    let run = site.spawn(&format!("run {OLD} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 25);
    let tick: usize = site.ok(&format!("change --dir run {NEW} --yes")).trim().parse().unwrap();
    await_more(&site, "run", "sum", 40);
    site.ok("stop --dir run");
    drop(run);
    let all = site.ok("export --dir run sum");
    let size = || {
        let files = volumes::Shelf::within(&site.path("run/recorders/rec-0a")).files();
        files.map(|it| it.metadata().unwrap().len()).sum::<u64>()
    };
    let mut sizes = Vec::new();
    for before in [10, tick + 10] {
        site.ok(&format!("prune --dir run --before {before}"));
        assert!(site.ok("export --dir run sum").lines().skip(1).eq(all.lines().skip(1 + before)));
        let verdict = site.output("verify --dir run");
        let said = String::from_utf8([verdict.stdout, verdict.stderr].concat()).unwrap();
        assert!(
            verdict.status.success() && said.contains(&format!("below tick {before}")),
            "{said}"
        );
        sizes.push(size());
    }
    assert!(sizes[1] < sizes[0]);
}

#[test]
fn a_reader_that_has_begun_before_a_change_gets_the_same_after_it() {
    let site = site_with_new_model();
    let _run = site.spawn(&format!("run {OLD} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 25);
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let mut timeline = client::timeline::Timeline::new(&cluster);
    let tracks = timeline.both().unwrap().concat();
    let mut read = || {
        let all = timeline.read(&tracks, 3..u64::MAX, client::Detail::None).unwrap().concat();
        Vec::from_iter(all.into_iter().map(|it| (it.column, it.first, it.values)))
    };
    let before = read();
    site.ok(&format!("change --dir run {NEW} --yes"));
    assert!(before.len() == tracks.len() && read() == before);
}

/// A restore would play those readings as live ones. Only some backups are caught between their two questions to the recorders.
#[test]
fn a_backup_that_is_held_up_has_no_backlog_of_readings_beyond_its_streams() {
    const COUNT: u32 = 40;
    let site = Sandbox::new();
    site.write("m.lus", "node m(x: int) returns (y: int); let y = x; tel");
    let _run = site.start("m.lus --controllers 1 --random-inputs");
    let began = Instant::now();
    site.ok("backup --dir run --out timed");
    let took = began.elapsed().min(Duration::from_millis(100));
    let backups = Vec::from_iter((0..COUNT).map(|number| {
        let backup = site.spawn(&format!("backup --dir run --out copy-{number}"));
        std::thread::sleep(took * number / COUNT);
        signal(backup.pid(), Signal::STOP);
        backup
    }));
    site.await_more("run", 100);
    let mut made = 0;
    for (number, mut backup) in backups.into_iter().enumerate() {
        signal(backup.pid(), Signal::CONT);
        let copy = format!("copy-{number}");
        // Its time for an answer may have run out meanwhile.
        if backup.exit_code() != Some(0) {
            assert!(!site.path(&copy).exists(), "{}", backup.stderr());
            continue;
        }
        let past = deploy::Cluster::open(&site.path(&copy)).unwrap().past;
        let [x, y] =
            [&past.chapters[0].inputs, &past.chapters[0].streams].map(|it| it[0].ticks.end);
        assert!(x < y + 100, "{copy} has {x} readings and {y} values");
        site.ok(&format!("verify --dir {copy}"));
        made += 1;
    }
    assert!(made > 0);
}

#[test]
fn a_restore_plays_no_backlog_of_readings_unasked() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(x, a: int) returns (y, b: int); let y = x; b = a; tel");
    let run = "run m.lus --controllers 1 --random-inputs --ticks 120 --dir";
    site.ok(&format!("{run} run"));
    let export = |dir, what| site.ok(&format!("export --dir {dir} {what}"));
    for choice in ["cut", "replay"] {
        site.ok(&format!("backup --dir run --out {choice}"));
        let mut backup = deploy::Cluster::open(&site.path(choice)).unwrap();
        let chapter = &mut std::sync::Arc::make_mut(&mut backup.past).chapters[0];
        (chapter.streams[0].ticks.end, chapter.closing) = (60, None);
        backup.write_backup(&site.path(choice)).unwrap();
        site.expect(2, "60 more ticks of `x`", &format!("{run} {choice}"));
        site.ok(&format!("{run} {choice} --backlog {choice}"));
        site.ok(&format!("verify --dir {choice}"));
        assert_eq!(export("run", "y") == export(choice, "y"), choice == "replay");
        for kept in ["y --to 59", "b"] {
            assert_eq!(export("run", kept), export(choice, kept));
        }
    }
}
