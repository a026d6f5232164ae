//! A stopped zone's disks, which are opened again only once they have been written.

use deploy::{Cluster, ZoneDisks};
use recorder::{Error, Stopped};
use std::sync::{Mutex, MutexGuard};

/// Every zone's, which take as long to read as one zone's.
#[derive(Default)]
pub struct Configs(Mutex<Option<Vec<ZoneDisks>>>);

impl Configs {
    pub fn of(&self, cluster: &Cluster, zone: u32) -> Result<ZoneDisks, deploy::Error> {
        let mut known = self.lock();
        let all = known.take().map_or_else(|| cluster.disks(), Ok)?;
        Ok(known.insert(all)[zone as usize].clone())
    }

    /// They say how much was committed, which a run adds to.
    pub fn forget(&self) {
        self.lock().take();
    }

    fn lock(&self) -> MutexGuard<'_, Option<Vec<ZoneDisks>>> {
        self.0.lock().expect("a read does not panic")
    }
}

pub struct Disks {
    configs: ZoneDisks,
    opened: Option<Stopped>,
}

impl Disks {
    pub fn new(configs: ZoneDisks) -> Self {
        Self { configs, opened: None }
    }

    /// Fails with [`Error::InUse`] while another process has the disks.
    pub fn with<T>(&mut self, read: impl FnOnce(&Stopped) -> Result<T, Error>) -> Result<T, Error> {
        let current = self.opened.take().filter(Stopped::is_current);
        read(self.opened.insert(current.map_or_else(|| self.configs.open(), Ok)?))
    }

    /// As they were last read.
    pub fn opened(&self) -> Option<&Stopped> {
        self.opened.as_ref()
    }
}
