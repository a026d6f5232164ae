//! The processes whose memory has been damaged. Each may end in any way, once.

use net::lock;
use std::collections::HashMap;
use std::path::Path;
use std::sync::Mutex;
use std::{fs, io};

const BAD_CELL: &str = " found that a cell of its port is damaged";

#[derive(Default)]
pub struct Damaged {
    /// By the supervisor's name for a process, the ids of its threads, as a panic prints them.
    threads: Mutex<HashMap<String, Vec<String>>>,
    /// Parts of the messages that damage to what processes share explains.
    parts: Mutex<Vec<String>>,
    /// The nodes whose ports have been damaged.
    ports: Mutex<Vec<String>>,
}

impl Damaged {
    pub fn add(&self, pid: u32) -> io::Result<()> {
        let arguments = fs::read_to_string(format!("/proc/{pid}/cmdline"))?;
        let file = arguments.split('\0').find(|it| it.ends_with(".node"));
        let name = file.and_then(|it| Path::new(it).file_stem()).ok_or(io::ErrorKind::NotFound)?;
        self.add_as(&name.display().to_string(), pid)
    }

    pub fn add_as(&self, name: &str, pid: u32) -> io::Result<()> {
        let threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
        let threads = threads.map(|it| format!("({}) panicked", it.file_name().display()));
        lock(&self.threads).entry(name.into()).or_default().extend(threads);
        Ok(())
    }

    /// Any process may meet such damage, until the run ends.
    pub fn expect(&self, part: &str) {
        lock(&self.parts).push(part.into())
    }

    /// This node may find a damaged cell in its port, and no other.
    pub fn expect_bad_cell(&self, node: &str) {
        lock(&self.ports).push(node.into())
    }

    /// Whether one of the run's messages is about the end of such a process.
    pub fn explains(&self, message: &str) -> bool {
        let finder = message.split_once(BAD_CELL).and_then(|it| it.0.rsplit(' ').next());
        if lock(&self.parts).iter().any(|it| message.contains(it))
            || lock(&self.ports).iter().any(|it| finder == Some(it))
        {
            return true;
        }
        let name =
            message.trim_start_matches("error: ").split([' ', ':']).next().unwrap_or_default();
        let mut all = lock(&self.threads);
        if message.ends_with("; restarting it") {
            // A process that dies as it prints a backtrace leaves the start of a frame's line before the name.
            let is_about = |it: &&String| message.contains(&format!("{it} "));
            let name = all.keys().filter(is_about).max_by_key(|it| it.len()).cloned();
            return name.is_some_and(|name| all.remove(&name).is_some());
        }
        all.contains_key(name) || all.values().flatten().any(|thread| message.contains(thread))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_threads(name: &str, threads: &[String]) -> Damaged {
        let threads = HashMap::from([(name.into(), threads.into())]).into();
        Damaged { threads, ..Damaged::default() }
    }

    #[test]
    fn a_damaged_port_explains_a_bad_cell_of_its_own_node_and_nothing_else() {
        let damaged = Damaged::default();
        damaged.expect_bad_cell("c1");
        let end = |name| format!("{name}{BAD_CELL}, and exited with code 74; restarting it");
        let found = ["c1", "c2", "c10", "ac1", "c1+standby"].map(|it| damaged.explains(&end(it)));
        assert_eq!(found, [true, false, false, false, false]);
        assert!(!damaged.explains("c1 found that its two channels differ; restarting it"));
    }

    #[test]
    fn an_end_is_explained_behind_the_unfinished_line_of_a_backtrace() {
        for unfinished in [" ", "    8", "    8: run"] {
            let damaged = with_threads("c1", &[]);
            let end = |name| format!("{unfinished}{name} was ended by signal 11; restarting it");
            assert_eq!(["c10", "c1"].map(|name| damaged.explains(&end(name))), [false, true]);
        }
    }

    #[test]
    fn damage_explains_one_end_of_that_process_and_no_other() {
        let damaged = with_threads("c1", &["(7) panicked".into()]);
        let end = "c1 was ended by signal 11; restarting it";
        let others =
            ["thread 'main' (17) panicked", "c1+standby was ended by signal 11; restarting it"];
        assert_eq!(others.map(|it| damaged.explains(it)), [false; 2]);
        assert_eq!(
            ["thread 'main' (7) panicked", end, end].map(|it| damaged.explains(it)),
            [true, true, false]
        );
    }
}
