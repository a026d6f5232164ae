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
        net::lock(&self.0)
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

    /// Has the next read open them again, if they have been written. A value never changes, so this is only
    /// for counts, and for what has failed. Returns whether it did.
    pub fn refresh(&mut self) -> bool {
        self.opened.take_if(|it| !it.is_current()).is_some()
    }

    /// Fails with [`Error::InUse`] while another process has the disks.
    pub fn with<T, E>(
        &mut self,
        read: impl Fn(&Stopped) -> Result<Result<T, E>, Error>,
    ) -> Result<Result<T, E>, Error> {
        if let Some(answer) = self.opened.as_ref().map(&read)
            && (matches!(answer, Ok(Ok(_))) || !self.refresh())
        {
            return answer;
        }
        read(self.opened.insert(self.configs.open()?))
    }

    /// As they were last read.
    pub fn opened(&self) -> Option<&Stopped> {
        self.opened.as_ref()
    }
}
