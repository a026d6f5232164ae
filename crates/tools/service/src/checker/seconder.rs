//! A second host works out each checkpoint and each base too, before the checker stores it.
//!
//! Every later replay begins at such a state, and a change hands it to the controllers. No saved value need show that
//! it is wrong, so one machine's word is not enough.

use super::ask_eras;
use crate::Error;
use crate::ends::Ends;
use client::replay::{Endorsement, Replay, base_before};
use client::timeline::Timeline;
use deploy::{Cluster, api};
use futures_util::stream::{FuturesUnordered, StreamExt};
use quorum::Epoch;
use reference::Checkpoint;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use volumes::Name;

/// The seconds that one host gets before the next is asked too. It has one more for each further zone, up to the most.
const HEDGE: [u64; 2] = [10, 30];
/// Before it is given up.
const LIMIT: Duration = Duration::from_secs(10 * 60);

/// What a checker means to store. The answer is a `Result<Opinion, String>`.
#[derive(Serialize, Deserialize)]
pub(super) struct Motion {
    pub plan: u64,
    pub eras: Vec<Option<Epoch>>,
    pub tick: u64,
    pub state: Vec<u8>,
    pub base: Option<Name>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Opinion {
    /// With the [digest](Endorsement::digest) of the state that it has compared.
    Agrees(u64),
    Differs,
    /// It has not been shown the same history, or not yet.
    Abstains,
}

/// The hosts that a checker asks.
pub(super) struct Seconders {
    /// The other hosts of the first zone's recorders. The one that last agreed comes first.
    others: Vec<u32>,
    /// Its own host, if that has two of those recorders, and so could outvote a sound host in any case. It seconds
    /// in another process, while no other host answers.
    own: Option<u32>,
}

impl Seconders {
    pub fn new(cluster: &Cluster, seat: u8) -> Self {
        let hosts = cluster.manifest.zones[0].each_ref().map(|it| it.endpoint.host);
        let own = hosts[usize::from(seat)];
        let mut others = Vec::from_iter(hosts.into_iter().filter(|&it| it != own));
        let own = (others.len() < 2).then_some(own);
        others.dedup();
        Self { others, own }
    }

    /// Either of two that differ may be the faulty one, so the next host is asked then.
    pub async fn ask(&mut self, client: &net::Client, motion: &Motion) -> Result<Opinion, Error> {
        let body = &net::Bytes::from(postcard::to_stdvec(motion).expect("a vector has room"));
        let ask = |host| async move {
            let reply = client.post(api::supervisor(host), api::SECOND, body.clone(), LIMIT).await;
            let reply = reply.map_err(|it| it.to_string());
            (host, reply.and_then(|it| postcard::from_bytes(&it).map_err(|it| it.to_string())?))
        };
        let (mut hosts, mut asked) = (self.others.clone().into_iter(), FuturesUnordered::new());
        let hedge = Duration::from_secs(HEDGE[1].min(HEDGE[0] + motion.eras.len() as u64 - 1));
        let (mut outcome, mut own) = (Err(String::new()), self.own);
        loop {
            asked.extend(hosts.next().or_else(|| own.take_if(|_| outcome.is_err())).map(ask));
            match tokio::time::timeout(hedge, asked.next()).await {
                Ok(Some((host, Ok(opinion @ Opinion::Agrees(_))))) => {
                    self.others.sort_by_key(|&it| it != host);
                    return Ok(opinion);
                }
                Ok(Some((_, Ok(Opinion::Differs)))) => outcome = Ok(Opinion::Differs),
                Ok(Some((_, other))) => outcome = outcome.or(other),
                Err(_) if outcome.is_err() => {}
                Ok(None) | Err(_) => {
                    return outcome
                        .map_err(|cause| Error::NotSeconded { tick: motion.tick, cause });
                }
            }
        }
    }
}

/// The second host's side. It reads the logs itself, and its replay goes on from one motion to the next.
pub struct Seconder<'a> {
    cluster: &'a Cluster,
    work: Option<(Vec<Option<Epoch>>, Timeline<'a>, Replay)>,
}

impl<'a> Seconder<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, work: None }
    }

    pub fn answer(&mut self, motion: &[u8]) -> Vec<u8> {
        let motion = postcard::from_bytes(motion).map_err(|it| it.to_string());
        let opinion = motion.and_then(|it| self.weigh(it).map_err(|it| it.to_string()));
        postcard::to_stdvec(&opinion).expect("a vector has room")
    }

    /// It keeps its replay only if that agrees.
    fn weigh(
        &mut self,
        Motion { plan, eras, tick, state, base }: Motion,
    ) -> Result<Opinion, Error> {
        let cluster = self.cluster;
        let work = self.work.take().filter(|it| it.0 == eras && it.2.tick() <= tick);
        let (timeline, replay) = work.map(|it| (it.1, it.2)).unzip();
        let mut timeline = timeline.unwrap_or_else(|| Timeline::new(cluster));
        if plan != cluster.manifest.run || Ends::ask(&mut timeline)?.least() < tick {
            return Ok(Opinion::Abstains);
        }
        let floor = timeline.ask_floor()?;
        let mut replay = match replay.filter(|it| it.tick() >= floor) {
            Some(mut replay) => replay.advance(&mut timeline, tick).map(|()| replay),
            None => Replay::with_properties_before(&mut timeline, tick),
        }?;
        let own = replay.checkpoint(&mut timeline)?;
        if ask_eras(&mut timeline, 0..)? != eras {
            return Ok(Opinion::Abstains);
        }
        if !Checkpoint::from_bytes(&state, &replay.model).is_ok_and(|it| it.has_values_of(&own)) {
            return Ok(Opinion::Differs);
        }
        // Another checker may have moved the floor there meanwhile.
        if let Some(base) = base.filter(|it| it.reach > floor)
            && base_before(&mut timeline, base.reach)?.is_none_or(|it| it.name() != base)
        {
            return Ok(Opinion::Differs);
        }
        self.work = Some((eras, timeline, replay));
        Ok(Opinion::Agrees(Endorsement::digest(tick, &state)))
    }
}
