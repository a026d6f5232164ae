//! Every file in turn is deleted, damaged, put back, and taken from an abandoned history. Each time all
//! that was saved is still given, or the command is refused with the file's name.

use super::{MODEL, PLAN, copy, site};
use crate::support::Sandbox;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

const WORKERS: usize = 4;

fn files(root: &Path, dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().flatten().map(|entry| entry.path());
    let list = |path: PathBuf| match path.is_dir() {
        true => files(root, &path),
        false => vec![path.strip_prefix(root).unwrap().into()],
    };
    paths.flat_map(list).collect()
}

/// A file and what takes its place.
type Case = (PathBuf, String, Option<Vec<u8>>);

fn cases(site: &Sandbox, dir: &str, others: &[&str]) -> Vec<Case> {
    let all = others.iter().chain([&dir]).flat_map(|it| files(&site.path(it), &site.path(it)));
    let mut cases = Vec::new();
    for file in BTreeSet::from_iter(all) {
        let read = |dir: &str| fs::read(site.path(dir).join(&file)).ok();
        let sound = read(dir);
        let damaged = sound.clone().filter(|it| !it.is_empty()).map(|mut bytes| {
            // A journal ends in zeros that mean nothing.
            let middle = bytes.iter().rposition(|&it| it != 0).unwrap_or(0) / 2;
            bytes[middle] ^= 1;
            ("damaged".into(), Some(bytes))
        });
        let swapped = others.iter().filter_map(|&it| Some((format!("from {it}"), Some(read(it)?))));
        let mut seen = vec![sound];
        for (how, bytes) in [("deleted".into(), None)].into_iter().chain(damaged).chain(swapped) {
            if !seen.contains(&bytes) {
                seen.push(bytes.clone());
                cases.push((file.clone(), how, bytes));
            }
        }
    }
    cases
}

/// Its stdout, or None if it is refused with a name that leads to the file.
fn attempt(site: &Sandbox, file: &Path, command: &str) -> Result<Option<String>, String> {
    let mut process = site.spawn(command);
    let (code, said) = (process.exit_code(), process.stderr());
    let name = file.file_name().unwrap().to_str().unwrap();
    // A volume goes by its digest, a store by its recorder, and a witness speaks against a zone.
    let is_named = said.contains(name.rsplit('-').next().unwrap())
        || (name == "identity"
            && said.contains(file.ancestors().nth(2).unwrap().to_str().unwrap()))
        || (file.starts_with("witness") && said.contains("zone 0"));
    match code {
        Some(0) => Ok(Some(process.expect(0, ""))),
        Some(1 | 2) if is_named => Ok(None),
        _ => Err(format!("`{command}` ends with {code:?}: {said}")),
    }
}

/// `then` is what the sound directory exports. Ticks that were dropped or pruned may show again. Returns
/// false if it is refused.
fn reads_whole(site: &Sandbox, file: &Path, dir: &str, then: &[String; 2]) -> Result<bool, String> {
    for (option, then) in ["", "--inputs"].into_iter().zip(then) {
        let export = format!("export --dir {dir} {option}");
        let Some(now) = attempt(site, file, &export)? else { return Ok(false) };
        let cells = |trace: &str| {
            let rows = trace.lines().skip(1).map(|row| row.split_once(',').unwrap());
            let cells = rows.flat_map(|(tick, row)| {
                let values = row.split(',').enumerate().filter(|it| !it.1.is_empty());
                values.map(move |(column, value)| format!("{tick} {column} {value}"))
            });
            BTreeSet::from_iter(cells)
        };
        if let Some(lost) = cells(then).difference(&cells(&now)).next() {
            return Err(format!("`{export}` lacks {lost}"));
        }
    }
    attempt(site, file, &format!("verify --dir {dir}")).map(|it| it.is_some())
}

/// `go_on` is given the directory, and a tick beyond all that it has.
fn assert_survives(
    site: &Sandbox,
    (dir, others): (&str, &[&str]),
    go_on: impl Fn(&str, u64) -> Option<String> + Sync,
) {
    let then = ["", "--inputs"].map(|it| site.ok(&format!("export --dir {dir} {it}")));
    let last = |trace: &String| trace.lines().last()?.split(',').next()?.parse::<u64>().ok();
    let end = then.iter().map(|it| last(it).unwrap()).max().unwrap() + 5;
    let (cases, faults) = (Mutex::new(cases(site, dir, others)), Mutex::new(Vec::new()));
    assert!(cases.lock().unwrap().len() > 20);
    let next = || cases.lock().unwrap().pop();
    let work = |trial: String| {
        while let Some((file, how, bytes)) = next() {
            copy(site, dir, &trial);
            let path = site.path(&trial).join(&file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            bytes.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it)).unwrap();
            let outcome = reads_whole(site, &file, &trial, &then).and_then(|is_read| {
                let Some(command) = go_on(&trial, end).filter(|_| is_read) else {
                    return Ok(false);
                };
                let has_run = attempt(site, &file, &command)?.is_some();
                if has_run { reads_whole(site, &file, &trial, &then) } else { Ok(false) }
            });
            let fault = outcome.err().map(|it| format!("{dir}/{}, {how}: {it}", file.display()));
            faults.lock().unwrap().extend(fault);
        }
    };
    std::thread::scope(|scope| {
        (0..WORKERS).for_each(|it| drop(scope.spawn(move || work(format!("trial-{it}")))))
    });
    let faults = faults.into_inner().unwrap();
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

#[test]
fn no_one_file_of_a_run_or_its_backup_loses_or_changes_a_saved_value() {
    let site = site();
    site.ok(&format!("run {PLAN} --random-inputs --ticks 60 --dir older"));
    site.ok("backup --dir older --out backup-older");
    // Each history has a change, a floor and a prune. The abandoned one is ahead in all.
    let mut floor = 60;
    for (dir, step) in [("run", "+ 2"), ("abandoned", "+ 3")] {
        copy(&site, "older", dir);
        site.write(&format!("{dir}.lus"), &MODEL.replace("+ 1", step));
        let run = site.spawn(&format!("run {PLAN} --random-inputs --dir {dir}"));
        site.await_more(dir, 5);
        site.migrate(&format!("change --dir {dir} {dir}.lus --controllers 1 --keep 1s --yes"));
        site.await_floor(dir, floor);
        site.ok(&format!("stop --dir {dir}"));
        run.expect(0, "");
        floor = site.floor(dir).unwrap();
        site.ok(&format!("prune --dir {dir} --before {}", floor + 10));
        site.ok(&format!("backup --dir {dir} --out backup-{dir}"));
    }
    let resume = |dir: &str, end| {
        Some(format!("run run.lus --controllers 1 --random-inputs --ticks {end} --dir {dir}"))
    };
    assert_survives(&site, ("run", &["older", "abandoned"]), resume);
    assert_survives(&site, ("backup-run", &["backup-older", "backup-abandoned"]), resume);
}

#[test]
fn no_one_file_from_an_abandoned_history_of_the_same_plan_loses_or_changes_a_saved_value() {
    let site = site();
    let resume =
        |dir: &str, end| Some(format!("run {PLAN} --random-inputs --ticks {end} --dir {dir}"));
    site.ok(&resume("run", 20).unwrap());
    copy(&site, "run", "abandoned");
    for (dir, end) in [("run", 40), ("abandoned", 60)] {
        site.ok(&resume(dir, end).unwrap());
        site.ok(&format!("prune --dir {dir} --before {}", end - 25));
    }
    assert_survives(&site, ("run", &["abandoned"]), resume);
}

#[test]
fn no_one_file_of_a_stopped_deployments_bundles_and_data_loses_or_changes_a_saved_value() {
    let mut it = super::deployment();
    let gather = |it: &mut crate::hosts::Deployment, to: &str| {
        super::gathered::stop(it);
        super::gathered::gather(it, &[1, 2, 3, 4], "data");
        copy(it, "bundles", to);
        // The hosts of recorders are alike, and the reader's bundle is not read.
        for part in ["hosts/h2", "hosts/h3", "reader"].iter().filter(|_| to != "true") {
            fs::remove_dir_all(it.path(&format!("{to}/{part}"))).unwrap();
        }
        (1..=4).for_each(|host| {
            fs::remove_dir_all(it.path(&format!("bundles/hosts/h{host}/data"))).unwrap()
        });
    };
    gather(&mut it, "older");
    (1..=4).for_each(|host| it.start(host));
    it.await_health();
    super::change(&it);
    gather(&mut it, "true");
    assert_survives(&it, ("true", &["older"]), |_, _| None);
}
