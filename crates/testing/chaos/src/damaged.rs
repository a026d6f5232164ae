//! The processes whose memory has been damaged. Each may end in any way, once.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::{fs, io};

/// By the supervisor's name for a process, the ids of its threads, as a panic prints them. And parts of the
/// messages that damage to what processes share explains.
#[derive(Default)]
pub struct Damaged(Mutex<HashMap<String, Vec<String>>>, Mutex<Vec<String>>);

impl Damaged {
    fn all(&self) -> MutexGuard<'_, HashMap<String, Vec<String>>> {
        self.0.lock().expect("no holder panics")
    }

    pub fn add(&self, pid: u32) -> io::Result<()> {
        let arguments = fs::read_to_string(format!("/proc/{pid}/cmdline"))?;
        let file = arguments.split('\0').find(|it| it.ends_with(".node"));
        let name = file.and_then(|it| Path::new(it).file_stem()).ok_or(io::ErrorKind::NotFound)?;
        self.add_as(&name.display().to_string(), pid)
    }

    pub fn add_as(&self, name: &str, pid: u32) -> io::Result<()> {
        let threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
        let threads = threads.map(|it| format!("({}) panicked", it.file_name().display()));
        self.all().entry(name.into()).or_default().extend(threads);
        Ok(())
    }

    /// Any process may meet such damage, until the run ends.
    pub fn expect(&self, part: &str) {
        self.1.lock().expect("no holder panics").push(part.into())
    }

    /// Whether one of the run's messages is about the end of such a process.
    pub fn explains(&self, message: &str) -> bool {
        if self.1.lock().expect("no holder panics").iter().any(|it| message.contains(it)) {
            return true;
        }
        let name =
            message.trim_start_matches("error: ").split([' ', ':']).next().unwrap_or_default();
        let mut all = self.all();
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

    #[test]
    fn an_end_is_explained_behind_the_unfinished_line_of_a_backtrace() {
        for unfinished in [" ", "    8", "    8: run"] {
            let damaged =
                Damaged(HashMap::from([("c1".into(), Vec::new())]).into(), Mutex::default());
            let end = |name| format!("{unfinished}{name} was ended by signal 11; restarting it");
            assert_eq!(["c10", "c1"].map(|name| damaged.explains(&end(name))), [false, true]);
        }
    }

    #[test]
    fn damage_explains_one_end_of_that_process_and_no_other() {
        let damaged = Damaged(
            HashMap::from([("c1".into(), vec!["(7) panicked".into()])]).into(),
            Mutex::default(),
        );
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
