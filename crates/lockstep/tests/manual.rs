//! The manual works as it is written: its commands print what it shows, and its links lead somewhere.

mod support;

use rustix::process::{Pid, Signal, kill_process_group};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};
use support::{Background, Sandbox, eventually};

/// Each goes on in the directory that those before it leave.
const WALKED: [&str; 6] = [
    "tutorial",
    "guides/field",
    "guides/route-release",
    "guides/history",
    "guides/changing",
    "guides/speed",
];
/// The pages name ticks below this, and a run has saved them before a reader has typed them.
const TYPING_TICKS: u64 = 120;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn page(name: &str) -> String {
    fs::read_to_string(root().join(format!("docs/{name}.md"))).unwrap()
}

/// The fenced blocks, as `(language, text)`.
fn blocks(page: &str) -> Vec<(&str, &str)> {
    page.split("```").skip(1).step_by(2).map(|it| it.split_once('\n').unwrap()).collect()
}

fn prose(page: &str) -> impl Iterator<Item = &str> {
    page.split("```").step_by(2)
}

/// Ticks and counts differ from run to run, and are the only numbers of over two digits.
fn without_counts(text: &str) -> String {
    let pieces = text.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    let kept = pieces.map(|it| if it.len() > 2 && it[0].is_ascii_digit() { &b"N"[..] } else { it });
    String::from_utf8(kept.flatten().copied().collect()).unwrap()
}

/// In `shown`, `...` stands for any text.
fn is_as_shown(printed: &str, shown: &str) -> bool {
    let (printed, shown) = (without_counts(printed), without_counts(shown));
    let mut pieces = shown.split("...").map(str::trim).collect::<Vec<_>>().into_iter();
    let after_first = printed.trim().strip_prefix(pieces.next().unwrap());
    match pieces.next_back() {
        None => after_first == Some(""),
        Some(last) => after_first
            .and_then(|rest| rest.strip_suffix(last))
            .and_then(|rest| pieces.try_fold(rest, |rest, it| Some(rest.split_once(it)?.1)))
            .is_some(),
    }
}

fn shell(sandbox: &Sandbox, script: &str) -> String {
    let binaries = Path::new(env!("CARGO_BIN_EXE_lockstep")).parent().unwrap();
    let mut bash = Command::new("bash");
    bash.args(["-eo", "pipefail", "-c", script]).current_dir(sandbox.path("."));
    bash.env("PATH", format!("{}:{}", binaries.display(), env::var("PATH").unwrap()));
    // Each block has a shell of its own, where a reader has one for the whole runbook.
    bash.env("BASH_ENV", sandbox.path("drill.sh"));
    bash.env("no_proxy", "*");
    eprint!("$ {script}");
    let printed = Background::spawn(bash).expect(0, "");
    eprint!("{printed}");
    printed
}

#[test]
fn the_tutorial_and_the_guides_for_one_machine_work_word_for_word() {
    if Command::new("jq").arg("--version").output().is_err() {
        return support::skip("the tutorial needs jq");
    }
    let sandbox = Sandbox::new();
    let mut second_terminal: Option<Background> = None;
    for page in WALKED.map(page) {
        let blocks = blocks(&page);
        for (index, &(language, script)) in blocks.iter().enumerate() {
            if language != "sh" || script.contains("--bundles") {
                continue;
            }
            if let Some(arguments) = script.strip_prefix("lockstep run ") {
                if let Some(mut stopped) = second_terminal.take() {
                    assert_eq!(stopped.exit_code(), Some(0));
                }
                second_terminal =
                    Some(sandbox.spawn(&format!("run {}", arguments.replace('\'', ""))));
                let dir = arguments.split_whitespace().last().unwrap();
                eventually("it runs", || sandbox.status_of(dir).filter(|it| it["running"] == true));
                sandbox.await_more(dir, TYPING_TICKS);
            } else {
                follow(&sandbox, script, blocks.get(index + 1));
            }
        }
    }
}

/// Runs a block, until it prints what the `next` one shows.
fn follow(sandbox: &Sandbox, script: &str, next: Option<&(&str, &str)>) {
    match next {
        // A stall or a takeover takes a moment to show.
        Some(("text", shown)) => {
            eventually(shown, || is_as_shown(&shell(sandbox, script), shown).then_some(()))
        }
        _ => drop(shell(sandbox, script)),
    }
}

/// Ends any machine that the runbook has left running.
struct Drill(Sandbox);

impl Drop for Drill {
    fn drop(&mut self) {
        for machine in fs::read_dir(self.0.path(".")).unwrap().flatten().map(|it| it.path()) {
            let Ok(group) = fs::read_to_string(machine.join("pid")) else { continue };
            let group = group.trim().parse().ok().and_then(Pid::from_raw);
            let _ = group.map(|it| kill_process_group(it, Signal::KILL));
            eprintln!(
                "{machine:?}: {}",
                fs::read_to_string(machine.join("log")).unwrap_or_default()
            );
        }
    }
}

/// Only its addresses are changed, to some that nothing else on this machine has.
fn walk_on_own_subnet(drill: &Drill, name: &str) {
    let page = page(name).replace("127.0.0.", &format!("{}.", drill.0.subnet()));
    let blocks = blocks(&page);
    for (index, (_, script)) in blocks.iter().enumerate().filter(|it| it.1.0 == "sh") {
        follow(&drill.0, script, blocks.get(index + 1));
    }
}

#[test]
fn the_guide_to_repairs_works_word_for_word() {
    walk_on_own_subnet(&Drill(Sandbox::new()), "guides/repair");
}

#[test]
fn the_guide_to_named_operators_works_word_for_word() {
    if Command::new("curl").arg("--version").output().is_err() {
        return support::skip("the guide needs curl");
    }
    walk_on_own_subnet(&Drill(Sandbox::new()), "guides/operators");
}

#[test]
fn the_guide_to_a_control_centre_works_word_for_word() {
    if ["curl", "jq"].iter().any(|it| Command::new(it).arg("--version").output().is_err()) {
        return support::skip("the guide needs curl and jq");
    }
    walk_on_own_subnet(&Drill(Sandbox::new()), "guides/control-centre");
}

#[test]
fn the_runbook_works_word_for_word() {
    if Command::new("jq").arg("--version").output().is_err() {
        return support::skip("the runbook needs jq");
    }
    let (drill, tutorial) = (Drill(Sandbox::new()), page("tutorial"));
    blocks(&tutorial)[..2].iter().for_each(|(_, script)| drop(shell(&drill.0, script)));
    walk_on_own_subnet(&drill, "guides/runbook");
}

#[test]
fn the_list_of_commands_has_every_command_and_only_their_options() {
    let (sandbox, page) = (Sandbox::new(), page("reference/commands"));
    let help = sandbox.ok("--help");
    let commands = help.lines().skip_while(|&it| it != "Commands:").skip(1);
    for command in commands.map_while(|it| it.split_whitespace().next()).filter(|&it| it != "help")
    {
        let start = format!("| `{command} ");
        let usages: Vec<_> = page.lines().filter_map(|it| it.strip_prefix(&start)).collect();
        assert!(!usages.is_empty(), "the page lacks `{command}`");
        let help = sandbox.ok(&format!("{command} --help"));
        let words = usages.iter().flat_map(|it| it.split(|c: char| !c.is_alphabetic() && c != '-'));
        for option in words.filter(|it| it.starts_with("--")) {
            assert!(help.contains(option), "`{command}` has no {option}");
        }
    }
}

/// The anchors that GitHub gives to the headings.
fn anchors(page: &str) -> Vec<String> {
    let headings = prose(page).flat_map(str::lines).filter(|it| it.starts_with('#'));
    let words = headings.map(|it| it.trim_start_matches('#').trim().to_lowercase());
    let is_dropped = |c: char| !c.is_alphanumeric() && !" -_".contains(c);
    words.map(|it| it.replace(is_dropped, "").replace(' ', "-")).collect()
}

#[test]
fn every_relative_link_leads_to_a_file_and_a_heading() {
    let folders = [".", "docs", "docs/guides", "docs/reference", "docs/internals"];
    let files = folders.iter().flat_map(|it| fs::read_dir(root().join(it)).unwrap());
    let (mut links, mut broken) = (0, Vec::new());
    for file in files.map(|it| it.unwrap().path()) {
        if file.extension().is_none_or(|it| it != "md") {
            continue;
        }
        let page = fs::read_to_string(&file).unwrap();
        let tails = prose(&page).flat_map(|it| it.split("](").skip(1));
        for link in tails.map(|it| it.split_once(')').unwrap().0).filter(|it| !it.contains("://")) {
            let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if path.is_empty() { file.clone() } else { file.with_file_name(path) };
            let has_anchor = |page: String| anchors(&page).iter().any(|it| it == anchor);
            let leads = match anchor {
                "" => target.exists(),
                _ => fs::read_to_string(target).is_ok_and(has_anchor),
            };
            links += 1;
            if !leads {
                broken.push(format!("{}: {link}", file.display()));
            }
        }
    }
    assert!(links > 0 && broken.is_empty(), "{broken:#?}");
}
