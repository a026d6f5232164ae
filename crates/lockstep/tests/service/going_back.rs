//! Going back to an earlier model is an ordinary change.

use crate::change::{NEW, OLD, site_with_new_model};
use crate::support::Sandbox;
use crate::{MODEL, await_more};

fn sorted(text: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(text.lines());
    lines.sort_unstable();
    lines
}

#[test]
fn an_earlier_model_and_its_placement_are_printed_and_can_be_changed_back_to() {
    let site = site_with_new_model();
    let _run = site.spawn(&format!("run {OLD} --dir run"));
    await_more(&site, "run", "sum", 25);
    let tick: u64 = site.ok(&format!("change --dir run {NEW} --yes")).trim().parse().unwrap();
    await_more(&site, "run", "sum", 5);
    site.ok("backup --dir run --out copy");
    let given = |name| std::fs::read_to_string(site.path(name)).unwrap();
    for dir in ["run", "copy"] {
        let print = |options: &str| site.ok(&format!("model --dir {dir} {options}"));
        assert_eq!(print(&format!("--at {}", tick - 1)), MODEL);
        assert_eq!(print(&format!("--at {tick}")), given("new.lus"));
        assert_eq!(sorted(&print("--at 0 --placement")), sorted(&given("one-ring.csv")));
        assert_eq!(sorted(&print("--placement")), sorted(&given("new.csv")));
        assert_eq!(print("--list").lines().count(), 2);
    }

    assert_eq!(site.ok("model --dir run --at 0 --out first"), "first/model.lus\n");
    site.expect(2, "cannot write first", "model --dir run --out first");
    site.migrate("change --dir run first/model.lus --placement first/placement.csv --yes");
    await_more(&site, "run", "late", 5);
    let listed = site.ok("model --dir run --list");
    let hashes = Vec::from_iter(listed.lines().map(|it| it.split_once(' ').unwrap().1));
    assert!(hashes[0] == hashes[2] && hashes[0] != hashes[1], "{listed}");
    site.ok("verify --dir run");
}

#[test]
fn a_model_is_written_with_the_files_that_it_includes_and_the_parts_that_were_placed_apart() {
    let site = Sandbox::new();
    std::fs::create_dir(site.path("rail")).unwrap();
    site.write("count.lus", "node Count(x: int) returns (n: int); let n = x + (0 -> pre n); tel");
    let body = "node m(x: int) returns (y: int^2); let y = [Count(x), Count(1)]; tel";
    site.write("rail/m.lus", &format!("include \"../count.lus\"\n{body}"));
    site.write("p.csv", "signal,controller\nx,north box\ny[0],north box\ny[1],south\n");
    site.ok("run rail/m.lus --placement p.csv --ticks 3 --dir run");
    site.expect(2, "give a directory as --out", "model --dir run");
    assert!(!site.stderr(0, "model --dir run --out copy").contains("warning"));
    site.ok("run copy/rail/m.lus --placement copy/placement.csv --ticks 6 --dir run");
}
