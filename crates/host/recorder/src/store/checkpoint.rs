//! The file with all that a start needs besides the journal.

use super::checked;
use super::custody::Stamp;
use super::state::State;
use crate::error::{At, Error, Result};
use serde::{Deserialize, Serialize};
use std::fs;
use std::io::{ErrorKind::NotFound, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use volumes::Head;

pub const NAME: &str = "checkpoint";
const DRAFT: &str = "checkpoint.new";

#[derive(Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub state: State,
    /// Its volume and all before it are on the shelf.
    pub head: Option<Head>,
}

impl Checkpoint {
    /// The head's appendix comes last.
    pub fn encode(&self) -> Vec<u8> {
        let appendix = self.head.as_ref().map(|it| it.contents.appendix());
        [checked::encode(self), appendix.unwrap_or_default()].concat()
    }

    fn decode(bytes: &[u8], seed: u64) -> Result<Self> {
        let what = "its checkpoint";
        let (mut whole, appendix) = checked::take::<Self>(bytes, seed, what)?;
        if let Some(head) = &mut whole.head {
            head.contents
                .read_appendix(appendix)
                .map_err(|_| Error::Unintelligible(what.into()))?;
        }
        Ok(whole)
    }
}

/// One thread replaces it, while another checks that nothing else has.
pub struct CheckpointFile {
    path: PathBuf,
    seed: u64,
    stamp: Mutex<Option<Stamp>>,
}

impl CheckpointFile {
    pub fn new(dir: &Path, seed: u64) -> Result<Self> {
        let path = dir.join(NAME);
        Ok(Self { stamp: Stamp::of(&path)?.into(), path, seed })
    }

    pub fn read(&self) -> Result<Checkpoint> {
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == NotFound => Vec::new(),
            read => read.reading(&self.path)?,
        };
        let checkpoint = Checkpoint::decode(&bytes, self.seed)?;
        match checkpoint.state.find_flaw(0..checkpoint.state.logs.len()) {
            Some(flaw) => Err(Error::Damaged(format!("in its checkpoint, {flaw}"))),
            None => Ok(checkpoint),
        }
    }

    /// In one durable step.
    pub fn write(&self, checkpoint: &Checkpoint) -> Result<()> {
        let draft = self.path.with_file_name(DRAFT);
        let written = || {
            let mut file = net::files::create_private(&draft)?;
            file.write_all(&checked::wrap(&checkpoint.encode(), self.seed))?;
            file.sync_all().and_then(|()| file.metadata())
        };
        let written = written().at(&draft)?;
        let mut stamp = net::lock(&self.stamp);
        self.is_as(*stamp)?;
        fs::rename(&draft, &self.path).at(&self.path)?;
        *stamp = Some(written.into());
        drop(stamp);
        super::directory::sync(self.path.parent().expect("it is in the store"))
    }

    /// Fails if anything else has written it. It never waits: a write that is under way looks itself.
    pub fn check(&self) -> Result<()> {
        self.stamp.try_lock().map_or(Ok(()), |stamp| self.is_as(*stamp))
    }

    fn is_as(&self, stamp: Option<Stamp>) -> Result<()> {
        let is_same = Stamp::of(&self.path)? == stamp;
        is_same.then_some(()).ok_or_else(|| Error::Changed(self.path.clone()))
    }
}
