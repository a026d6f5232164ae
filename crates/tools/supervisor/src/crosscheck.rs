//! Runs a [`service::Crosschecker`] for each change, in a process of its own, and passes messages to it.
//!
//! On the process's stdin and stdout, each message follows its length. The first message is the host's network.

use super::Host;
use super::change::authorize;
use crate::spawn;
use anyhow::{Context, Result, ensure};
use axum::body::Body;
use axum::extract::Path as Segment;
use axum::{Router, http::StatusCode, routing::post};
use deploy::Cluster;
use deploy::change::MAX_STEP_BYTES;
use deploy::change::crosscheck::{ROUTE, Request, machine};
use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::pipe::{Receiver, Sender};
use tokio::sync::Mutex;

/// A process whose `change` has been killed ends after this long.
const PATIENCE: Duration = Duration::from_secs(10 * 60);

/// The process ends when this is dropped, which closes its stdin.
struct Process(Sender, Receiver);

impl Process {
    async fn start(host: &Host) -> Result<Self> {
        let mut child = spawn::crosschecker(&host.bundle.client_dir())?;
        host.processes().prestart.outlive(&child);
        let (stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("it has pipes");
        let mut process =
            Self(Sender::from_owned_fd(stdin.into())?, Receiver::from_owned_fd(stdout.into())?);
        process.send(&postcard::to_stdvec(&host.bundle.network)?).await?;
        Ok(process)
    }

    async fn send(&mut self, message: &[u8]) -> io::Result<()> {
        self.0.write_all(&framed(message)).await
    }

    async fn ask(&mut self, question: &[u8]) -> io::Result<Vec<u8>> {
        self.send(question).await?;
        let mut answer = vec![0; self.1.read_u32_le().await? as usize];
        self.1.read_exact(&mut answer).await.map(|_| answer)
    }
}

fn framed(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u32).to_le_bytes(), message].concat()
}

pub(crate) fn routes(host: Arc<Host>) -> Router {
    let idle = Arc::new(Mutex::new(BTreeMap::new()));
    let handle = move |Segment(token): Segment<String>, body: Body| async move {
        authorize(&host, &token)?;
        pass_on(&host, &idle, body)
            .await
            .map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")))
    };
    Router::new().route(&format!("{ROUTE}/{{token}}"), post(handle))
}

/// A process is not among the `idle` while it works, so it ends if `change` hangs up meanwhile.
async fn pass_on(host: &Host, idle: &Mutex<BTreeMap<u64, Process>>, body: Body) -> Result<Vec<u8>> {
    let Request { next, unless_on, question } =
        postcard::from_bytes(&axum::body::to_bytes(body, MAX_STEP_BYTES).await?)?;
    ensure!(
        unless_on.is_none() || unless_on != machine(),
        "it is on the machine that runs `change`"
    );
    let process = idle.lock().await.remove(&next);
    let Some(question) = question else { return Ok(Vec::new()) };
    let mut process = match process {
        Some(process) => process,
        None => Process::start(host).await.context("its process cannot be started")?,
    };
    let answer = process.ask(&question).await.context("its process has ended")?;
    idle.lock().await.insert(next, process);
    Ok(answer)
}

/// The process's whole life. `dir` has the running plan's files for a client.
pub fn run(dir: &Path) -> Result<()> {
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
    let mut crosschecker = service::Crosschecker::new(&cluster);
    while let Ok(question) = messages.recv_timeout(PATIENCE) {
        io::stdout().write_all(&framed(&crosschecker.answer(&question)))?;
        io::stdout().flush()?;
    }
    Ok(())
}
