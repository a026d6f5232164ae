//! A process of the host's that reads the logs and answers questions, one at a time.
//!
//! On its stdin and stdout, each message follows its length. The first message is the host's network.

use super::Host;
use crate::spawn::{self, Kind};
use anyhow::{Context, Result};
use deploy::Cluster;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::pipe::{Receiver, Sender};

/// A process that is asked nothing for this long ends.
const PATIENCE: Duration = Duration::from_secs(10 * 60);

/// The process ends when this is dropped, which closes its stdin.
pub(crate) struct Worker(Sender, Receiver);

impl Worker {
    /// Starts the process unless it is `running`, and returns it with its answer.
    pub async fn ask(
        running: Option<Self>,
        (host, kind): (&Host, Kind),
        question: &[u8],
    ) -> Result<(Self, Vec<u8>)> {
        let mut worker = match running {
            Some(worker) => worker,
            None => Self::start(host, kind).await.context("its process cannot be started")?,
        };
        let answer = worker.exchange(question).await.context("its process has ended")?;
        Ok((worker, answer))
    }

    async fn start(host: &Host, kind: Kind) -> Result<Self> {
        let mut child = spawn::with_pipes(kind, &host.bundle.client_dir())?;
        host.processes().prestart.outlive(&child);
        let (stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("it has pipes");
        let mut worker =
            Self(Sender::from_owned_fd(stdin.into())?, Receiver::from_owned_fd(stdout.into())?);
        worker.send(&postcard::to_stdvec(&host.bundle.network)?).await?;
        Ok(worker)
    }

    async fn send(&mut self, message: &[u8]) -> io::Result<()> {
        self.0.write_all(&framed(message)).await
    }

    async fn exchange(&mut self, question: &[u8]) -> io::Result<Vec<u8>> {
        self.send(question).await?;
        let mut answer = vec![0; self.1.read_u32_le().await? as usize];
        self.1.read_exact(&mut answer).await.map(|_| answer)
    }
}

fn framed(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u32).to_le_bytes(), message].concat()
}

/// The process's own end of the pipes.
pub(crate) struct Questions(mpsc::Receiver<Vec<u8>>);

impl Questions {
    /// `dir` has the running plan's files for a client.
    pub fn open(dir: &Path) -> Result<(Self, Cluster)> {
        let (sender, messages) = mpsc::channel();
        std::thread::spawn(move || {
            let read = || {
                let mut length = [0; 4];
                io::stdin().read_exact(&mut length)?;
                let mut message = vec![0; u32::from_le_bytes(length) as usize];
                io::stdin().read_exact(&mut message).map(|()| message)
            };
            while read().is_ok_and(|it| sender.send(it).is_ok()) {}
            std::process::exit(0)
        });
        let cluster = Cluster::of_host(dir, postcard::from_bytes(&messages.recv()?)?)?;
        Ok((Self(messages), cluster))
    }

    pub fn answer(self, mut answer: impl FnMut(&[u8]) -> Vec<u8>) -> Result<()> {
        while let Ok(question) = self.0.recv_timeout(PATIENCE) {
            io::stdout().write_all(&framed(&answer(&question)))?;
            io::stdout().flush()?;
        }
        Ok(())
    }
}
