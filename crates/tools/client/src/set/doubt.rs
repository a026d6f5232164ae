//! A command that has been sent, and whose outcome is not known yet.

use super::{ANSWER, RETRY};
use deploy::events::Attempt;
use deploy::names::DOUBTS;
use futures_util::stream::{FuturesUnordered, StreamExt};
use net::Endpoint;
use node::feeder::api::{INQUIRY_PATH, LONGEST_WAIT, SET_PATH, SetRequest};
use protocol::command::{Command, Hindrance, Outcome, Verdict};
use serde::{Deserialize, Serialize};
use std::io;
use std::path::{Path, PathBuf};
use tokio::time::sleep;

/// All that it takes to learn the outcome. A client that may not wait for that leaves this with a supervisor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Doubt {
    pub attempt: Attempt,
    /// Of the controller's instances. The first gave the ticket.
    pub feeders: Vec<Endpoint>,
    pub command: Command,
}

impl Doubt {
    /// Its file among a host's data.
    pub fn path(&self, data: &Path) -> PathBuf {
        data.join(DOUBTS).join(format!("{:016x}.json", self.attempt.id))
    }

    pub fn keep(&self, data: &Path) -> io::Result<()> {
        net::files::create_private_dir(&data.join(DOUBTS))?;
        net::files::write_private(&self.path(data), &serde_json::to_vec(self)?)
    }

    /// Waits for the outcome, however long that takes. For a host that is a neighbour of the feeders.
    pub async fn inquire(&self, client: &net::Client) -> Outcome {
        self.ask(client, INQUIRY_PATH, rand::random()).await
    }

    /// Sends the command for the first time, and waits likewise.
    pub(super) async fn send(&self, client: &net::Client, caller: u64) -> Outcome {
        self.ask(client, SET_PATH, caller).await
    }

    async fn ask(&self, client: &net::Client, path: &str, caller: u64) -> Outcome {
        let request = &SetRequest { caller, command: self.command };
        let mut asks = FuturesUnordered::new();
        for (place, &feeder) in self.feeders.iter().enumerate() {
            asks.push(Box::pin(async move {
                let mut is_unsent = place == 0 && path == SET_PATH;
                if place > 0 {
                    // The other instance can only answer after a takeover.
                    sleep(LONGEST_WAIT).await;
                }
                loop {
                    match client.post_json::<Option<Verdict>>(feeder, path, request, ANSWER).await {
                        Ok(None) => {}
                        Ok(Some(verdict)) => match verdict.on(&request.command) {
                            Some(outcome) => return outcome,
                            None => sleep(RETRY).await,
                        },
                        Err(net::Error::Unreachable { .. }) if is_unsent => {
                            return Outcome::Never(Hindrance::NotLeading);
                        }
                        // The next attempt learns more.
                        Err(net::Error::Refused {
                            status: 403 | 503 | net::OTHER_PLAN, ..
                        }) if is_unsent => {
                            return Outcome::Never(Hindrance::Held);
                        }
                        Err(_) => sleep(RETRY).await,
                    }
                    is_unsent = false;
                }
            }));
        }
        asks.next().await.unwrap_or(Outcome::Forgotten)
    }
}
