//! Keeps a linker's notices over its restarts, and reads its host's news of replacements. A thread of its own does
//! that, since files can block.

use flume::{Receiver, RecvTimeoutError, Sender, unbounded};
use net::Directory;
use net::linking::Notice;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};

/// In the host's data.
const FILE: &str = "linked-areas.json";
const INTERVAL: Duration = Duration::from_millis(500);

pub(super) enum Order {
    Keep(Vec<Notice>),
    /// The host's area, and its file of replacements.
    Watch(String, Option<PathBuf>),
}

pub(super) struct Archive {
    orders: Sender<Order>,
    pub news: Receiver<Notice>,
}

impl Archive {
    /// Also gives what was kept. The plan and the other linkers make up for a file that is lost or damaged.
    pub fn open(dir: &Path) -> io::Result<(Self, Vec<Notice>)> {
        let path = dir.join(FILE);
        let kept = fs::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let (kept, (orders, inbox), (outbox, news)) =
            (kept.unwrap_or_default(), unbounded(), unbounded());
        let stored = Vec::clone(&kept);
        thread::Builder::new()
            .name("archive".into())
            .spawn(move || serve(&path, stored, &inbox, &outbox))?;
        Ok((Self { orders, news }, kept))
    }

    pub fn order(&self, order: Order) {
        self.orders.send(order).expect("its thread outlives it");
    }
}

/// A write that fails is tried again.
fn serve(path: &Path, mut stored: Vec<Notice>, orders: &Receiver<Order>, news: &Sender<Notice>) {
    let (mut wanted, mut area, mut directory) =
        (stored.clone(), String::new(), Directory::of([].into()));
    loop {
        match orders.recv_timeout(INTERVAL) {
            Ok(Order::Keep(notices)) => wanted = notices,
            Ok(Order::Watch(name, moves)) => (area, directory.moves) = (name, moves),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        Notice::all_in(&directory, &area).into_iter().for_each(|it| _ = news.send(it));
        let text = || serde_json::to_vec(&wanted).expect("notices serialize");
        if wanted != stored && net::files::write_private(path, &text()).is_ok() {
            stored.clone_from(&wanted);
        }
    }
}
