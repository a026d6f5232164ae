//! What the hosts of a deployment tell each other, which is only who they are.
//!
//! Each host greets each of its neighbours, again and again. A greeting makes a replacement's
//! address known, and its answer says whether this is the sender's first disk, or that the sender
//! has itself been replaced. It also passes on the replacements that are known. No host talks to all others.

use super::Host;
use crate::notice;
use axum::{Json, Router, http::StatusCode, routing::post};
use deploy::api::{self, DiskStatus, Hello, Invitation, Welcome};
use deploy::{Disk, Role, Standing};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::{Notify, mpsc};
use tokio::{task::JoinSet, time};

const LIMIT: Duration = Duration::from_secs(2);
const AFTER_SUCCESS: Duration = Duration::from_secs(2);
const AFTER_FAILURE: Duration = Duration::from_millis(200);
/// How often a first start says whom it waits for.
const REMINDER: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Neighbours {
    disk: Arc<Mutex<Disk>>,
    invitation: Arc<Notify>,
}

impl Neighbours {
    pub fn new(disk: Disk) -> Self {
        Self { disk: Arc::new(Mutex::new(disk)), invitation: Arc::default() }
    }

    fn disk(&self) -> MutexGuard<'_, Disk> {
        self.disk.lock().expect("a panic ends the process")
    }

    pub fn routes(&self, host: &Arc<Host>) -> Router {
        let (neighbours, number) = (self.clone(), host.bundle.number());
        let begin = async move |Json(invitation): Json<Invitation>| {
            let mut disk = neighbours.disk();
            disk.invite(invitation.disk);
            neighbours.invitation.notify_one();
            Json(DiskStatus { host: number, disk: disk.number(), standing: disk.standing() })
        };
        let (neighbours, host) = (self.clone(), host.clone());
        let hello = async move |Json(hello): Json<Hello>| {
            let welcome = neighbours.welcome(&host, &hello);
            welcome
                .map(Json)
                .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
        };
        Router::new().route(api::HELLO, post(hello)).route(api::BEGIN, post(begin))
    }

    fn welcome(&self, host: &Host, hello: &Hello) -> anyhow::Result<Welcome> {
        learn(host, hello.number, &hello.host)?;
        let first_disk = self.disk().witness(hello.number, hello.disk)?;
        Ok(Welcome { moves: host.bundle.network.directory.replacements(), first_disk })
    }

    /// Releases the host's nodes when they may start, and ends only with an error.
    pub async fn keep_in_touch(&self, host: &Host) -> anyhow::Result<()> {
        let bundle = &host.bundle;
        let client = net::Client::new(&bundle.network)?;
        let hello = Hello {
            number: bundle.number(),
            host: bundle.host().clone(),
            disk: self.disk().number(),
        };
        let (sender, mut answers) = mpsc::channel(1);
        let mut unheard = bundle.neighbours();
        let greet = |&neighbour| greet(client.clone(), neighbour, hello.clone(), sender.clone());
        let _greeters: JoinSet<_> = unheard.iter().map(greet).collect();

        host.release(|role| role != Role::Recorder);
        let mut reminders = time::interval_at(time::Instant::now() + REMINDER, REMINDER);
        let mut denied = false;
        loop {
            let first = unheard.is_empty() && self.disk().is_invited();
            if self.disk().standing() == Standing::Unknown && (denied || first) {
                self.disk().settle(bundle, !denied)?;
            }
            let waiting = self.disk().standing() == Standing::Unknown;
            if !waiting {
                host.release(|_| true);
            }
            let mut replaced = host.instruments().replaced();
            if !replaced {
                tokio::select! {
                    Some((neighbour, answer)) = answers.recv() => match answer {
                        Ok(Welcome { moves, first_disk }) => {
                            for (&number, news) in &moves {
                                // The next greeting tries again, and a full disk must not end the host.
                                let _ = learn(host, number, news);
                            }
                            denied |= !first_disk;
                            unheard.remove(&neighbour);
                        }
                        Err(net::Error::Refused { status, .. }) => replaced = status == StatusCode::GONE,
                        Err(_) => {}
                    },
                    () = self.invitation.notified() => {}
                    _ = reminders.tick(), if waiting => remind(host, &unheard),
                }
            }
            if replaced {
                return Err(self.disk().retire(bundle).into());
            }
        }
    }
}

fn learn(host: &Host, number: u32, news: &net::Host) -> std::io::Result<()> {
    if host.bundle.network.directory.learn(number, news)? {
        let net::Host { name, generation, address, .. } = news;
        notice::post(format!(
            "host {name} has been replaced by generation {generation}, at {address}"
        ));
    }
    Ok(())
}

async fn greet(
    client: net::Client,
    neighbour: u32,
    hello: Hello,
    answers: mpsc::Sender<(u32, Result<Welcome, net::Error>)>,
) {
    loop {
        let answer = client.post_json(api::supervisor(neighbour), api::HELLO, &hello, LIMIT).await;
        let pause = if answer.is_ok() { AFTER_SUCCESS } else { AFTER_FAILURE };
        let _ = answers.send((neighbour, answer)).await;
        time::sleep(pause).await;
    }
}

fn remind(host: &Host, unheard: &BTreeSet<u32>) {
    let hosts = unheard.iter().filter_map(|&number| host.bundle.network.directory.find(number));
    let names: Vec<_> =
        hosts.map(|host| format!("{} ({})", host.name, host.authority(0))).collect();
    notice::post(match names[..] {
        [] => "this disk is empty and no neighbour knows of an earlier one, so its recorders wait for `lockstep begin`, which works only for a new deployment".into(),
        _ => format!("this disk is empty, so its recorders wait to hear from {}", names.join(", ")),
    });
}
