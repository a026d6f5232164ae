use crate::support::{Sandbox, eventually, is_alive};
use crate::{RUN, site};

/// What a script prints that reads `small/run`.
fn on_a_full_disk(site: &Sandbox, script: &str) -> Option<String> {
    let output = site.on_a_full_disk("run", script)?;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Some(String::from_utf8(output.stdout).unwrap())
}

const READ: &str = r#""$0" verify --dir small/run >&2; "$0" export --dir small/run"#;

#[test]
fn a_run_that_was_killed_is_read_on_a_disk_with_no_room() {
    let site = site();
    let run = site.spawn(&format!("run {RUN} --random-inputs --dir run"));
    crate::await_more(&site, "run", "ring", 10);
    let seen = site.ok("export --dir run");
    let nodes = run.children();
    drop(run);
    eventually("all are dead", || (!nodes.iter().any(|&pid| is_alive(pid))).then_some(()));
    let read = format!("{READ}; cp -r small/run read");
    let Some(shown) = on_a_full_disk(&site, &read) else { return };
    // A tick that only one disk has becomes saved only if it fits the last page of another's journal. All that
    // then outlasts any one's loss is shown.
    let without = |dir, seat| {
        let to = format!("{dir}-{seat}");
        let script = format!("cp -a {dir} {to}; rm -r {to}/recorders/rec-0{seat}");
        let mut copy = std::process::Command::new("sh");
        assert!(
            copy.current_dir(site.path(".")).args(["-ec", &script]).status().unwrap().success()
        );
        site.ok(&format!("export --dir {to}"))
    };
    let disks = ["run", "read"].map(|dir| ["a", "b", "c"].map(|seat| without(dir, seat)));
    let all = site.ok("export --dir run");
    for name in all.lines().next().unwrap().split(',').skip(1) {
        let values = |trace| {
            Vec::from_iter(crate::column(trace, name).into_iter().filter(|it| !it.is_empty()))
        };
        let [before, lasting] =
            disks.each_ref().map(|it| it.iter().map(|it| values(it)).min_by_key(Vec::len).unwrap());
        assert!(lasting.starts_with(&before), "{name}");
        assert_eq!(values(&shown), lasting, "{name}");
        assert!(
            lasting.starts_with(&values(&seen)) && values(&all).starts_with(&lasting),
            "{name}"
        );
    }
}

/// A run whose first 40 ticks take several pages of a volume, of which each recorder has its own.
fn with_volumes() -> Sandbox {
    let (site, names) = (site(), Vec::from_iter((1..=80).map(|it| format!("y{it}"))));
    let equation =
        |(name, factor)| format!("{name} = n * n * {factor} * 7919 * 104729 mod 999999937;");
    let equations = String::from_iter(names.iter().zip(1..).map(equation));
    let head = format!("node Wide(x: bool) returns ({}: int); var n: int;", names.join(", "));
    site.write("wide.lus", &format!("{head} let n = 9 -> pre n * 31 mod 1009; {equations} tel"));
    site.ok("run wide.lus --controllers 1 --random-inputs --dir run --ticks 40");
    // A read gives all three the same entries. A prune seals none that only one has.
    site.ok("export --dir run");
    site.ok("prune --dir run --before 0");
    site
}

#[test]
fn a_killed_run_is_read_although_its_recorders_have_no_room_for_each_others_volumes() {
    let site = with_volumes();
    let Some(shown) = on_a_full_disk(&site, READ) else { return };
    assert_eq!(shown, site.ok("export --dir run"));
}

#[test]
fn a_prune_needs_no_room() {
    let site = with_volumes();
    site.ok("run wide.lus --controllers 1 --random-inputs --dir run --ticks 60");
    let prune = r#""$0" prune --dir small/run --before 50 >&2"#;
    let Some(shown) = on_a_full_disk(&site, &format!("{prune}; {READ}")) else { return };
    assert_eq!(shown, site.ok("export --dir run --from 50"));
}

#[test]
fn a_prune_leaves_the_room_that_it_has_made_although_the_first_recorder_has_none_to_free() {
    let site = with_volumes();
    site.ok("run wide.lus --controllers 1 --random-inputs --dir run --ticks 60");
    std::fs::remove_dir_all(site.path("run/recorders/rec-0a/volumes")).unwrap();
    let list = "ls small/run/recorders/*/volumes/*/*";
    let script = format!(r#"{list}; echo; "$0" prune --dir small/run --before 50 >&2; {list}"#);
    let Some(said) = on_a_full_disk(&site, &script) else { return };
    let (before, after) = said.split_once("\n\n").unwrap();
    assert_eq!(before, after.trim_end());
}

#[test]
fn a_backup_goes_through_a_link_to_an_empty_directory_and_a_mount_point_is_refused_at_once() {
    let site = with_volumes();
    std::fs::create_dir_all(site.path("far/away")).unwrap();
    std::os::unix::fs::symlink("far/away", site.path("link")).unwrap();
    site.ok("backup --dir run --out link");
    site.ok("verify --dir far/away");
    let mount = "mkdir disk; mount -t tmpfs disk disk";
    let script = format!(r#"{mount}; "$0" backup --dir run --out disk 2>&1 || echo "exit $?""#);
    let Some(said) = on_a_full_disk(&site, &script) else { return };
    assert!(said.contains("is a mount point") && said.ends_with("exit 2\n"), "{said}");
}
