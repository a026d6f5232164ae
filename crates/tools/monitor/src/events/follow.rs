//! Events as they happen. The logbooks are read once, and then each host is asked only for what is new.

use super::context::Context;
use super::event::{Event, Events};
use super::groups::Grouping;
use super::read::{Lacks, Reading};
use deploy::events::Recent;
use deploy::{Cluster, Error, api};
use futures_util::future::join_all;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::{Duration, Instant};

/// Between two rounds of questions, and for their answers.
const PERIOD: Duration = Duration::from_secs(1);

/// An event's kind, its id or else its text, and its place among those with the same.
type Key = (&'static str, String, usize);

/// Tells each event once, and once more when it has ended.
#[derive(Default)]
struct Teller {
    /// Whether each was going on.
    told: HashMap<Key, bool>,
    /// Those of the last list that wait for a round, in which other hosts may add to them or give their causes.
    unripe: HashSet<Key>,
}

impl Teller {
    fn news(&mut self, Events(mut all): Events, is_ripe: bool) -> Events {
        let (ripe, mut places) = (std::mem::take(&mut self.unripe), HashMap::new());
        all.retain(|Event { kind, id, text, time_ms, is_going_on, .. }| {
            let name = id.clone().unwrap_or_else(|| format!("{time_ms} {text}"));
            let place = *places.entry((*kind, name.clone())).and_modify(|it| *it += 1).or_default();
            let key = (*kind, name, place);
            match self.told.get(&key) {
                Some(&went_on) if !went_on || *is_going_on => false,
                None if !is_ripe && !ripe.contains(&key) => !self.unripe.insert(key),
                _ => {
                    self.told.insert(key, *is_going_on);
                    true
                }
            }
        });
        Events(all)
    }
}

impl Events {
    /// Gives those that began from a time on, and then each round's, until a run on this machine has stopped.
    pub fn follow<E: From<Error>>(
        mut cluster: Cluster,
        from_ms: u64,
        grouping: Grouping,
        mut give: impl FnMut(Self, Lacks) -> Result<(), E>,
    ) -> Result<(), E> {
        let runtime = net::runtime_for(cluster.network.directory.hosts.len());
        let (runtime, mut teller) =
            (runtime.map_err(|it| Error::Refused(it.to_string()))?, Teller::default());
        loop {
            let client = net::Client::for_polls(&cluster.network).map_err(Error::from)?;
            // By host: its cursor and its boot. They are taken first, so that nothing falls between the two.
            let (mut hosts, is_stopped) = (BTreeMap::new(), cluster.is_stopped());
            runtime.block_on(ask(&client, &mut hosts));
            let (span, mut is_due) = (from_ms..u64::MAX, true);
            let mut reading = Reading::of(&cluster, span.clone(), grouping);
            while let Err(Error::Changed(dir)) = &reading {
                cluster = Cluster::open(dir)?;
                reading = Reading::of(&cluster, span.clone(), grouping);
            }
            let Reading { events, lacks, mut observations, models } = reading?;
            give(teller.news(events, is_stopped || teller.told.is_empty()), lacks)?;
            if is_stopped {
                return Ok(());
            }
            let mut round = Instant::now();
            while !cluster.has_changed() && !cluster.is_stopped() {
                std::thread::sleep(PERIOD.saturating_sub(round.elapsed()));
                round = Instant::now();
                let answers = runtime.block_on(ask(&client, &mut hosts));
                if answers.iter().any(|it| it.is_partial) {
                    break;
                }
                let mut news = answers.into_iter().flat_map(|it| it.observations);
                is_due = news.by_ref().fold(is_due, |is_due, it| observations.insert(it) || is_due);
                if is_due {
                    let running = hosts.values().map(|it| it.1).collect();
                    let context = Context { grouping, ..Context::of(&cluster, &models, &running) };
                    let Self(mut all) = Self::of(&observations, &context);
                    all.retain(|it| span.contains(&it.time_ms));
                    give(teller.news(Self(all), false), Lacks::default())?;
                }
                is_due = !teller.unripe.is_empty();
            }
            cluster = Cluster::open(&cluster.dir)?;
        }
    }
}

/// A host that is heard for the first time gives no observation, and says that its answer is partial.
async fn ask(client: &net::Client, known: &mut BTreeMap<u32, (u64, u64)>) -> Vec<Recent> {
    let ask = |&host: &u32| {
        let path = format!("{}/{}?0", api::RECENT, known.get(&host).map_or(0, |it| it.0));
        async move {
            Some((
                host,
                client.get_packed::<Recent>(api::supervisor(host), &path, PERIOD).await.ok()?,
            ))
        }
    };
    let answers = join_all(client.network().directory.hosts.keys().map(ask)).await;
    let note = |(host, recent): (u32, Recent)| {
        known.insert(host, (recent.cursor, recent.boot));
        recent
    };
    answers.into_iter().flatten().map(note).collect()
}
