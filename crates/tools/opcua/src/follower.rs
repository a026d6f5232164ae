//! Reads every tick of the served signals from the feed, and gives each value its quality.

use crate::space::Space;
use client::feed::{Cursor, Feed, Model, News, Request, Sample, Subscription};
use client::{Error, timeline::Side};
use opcua::types::StatusCode;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

const RETRY: Duration = Duration::from_millis(250);

pub struct Follower {
    feed: Feed,
    names: Vec<String>,
    space: Space,
    model: Arc<Model>,
    cursor: Option<Cursor>,
    /// The last that has been reported.
    trouble: String,
}

impl Follower {
    pub fn new(feed: Feed, model: Arc<Model>, names: Vec<String>, mut space: Space) -> Self {
        space.arrange(&model, &names);
        Self { feed, names, space, model, cursor: None, trouble: String::new() }
    }

    pub async fn follow(mut self) -> Infallible {
        loop {
            let trouble = match self.subscribe().await {
                Ok(true) => continue,
                Ok(false) => "the run is over".into(),
                Err(error) => error.to_string(),
            };
            self.space.show_all(StatusCode::BadNoCommunication);
            if trouble != self.trouble {
                tracing::warn!("no values: {trouble}");
                self.trouble = trouble;
            }
            tokio::time::sleep(RETRY).await;
        }
    }

    /// Returns whether another subscription can go on at once.
    async fn subscribe(&mut self) -> Result<bool, Error> {
        self.adopt(self.feed.model().await?);
        let (names, after) = (self.names.clone(), self.cursor.clone());
        let request =
            Request { names, inputs: true, after, stall_after: self.limit(), ..Default::default() };
        let outcome = match self.feed.subscribe(request).await {
            Ok(mut subscription) => {
                let outcome = self.read(&mut subscription).await;
                self.cursor = Some(subscription.cursor());
                outcome
            }
            Err(error) => Err(error),
        };
        if outcome.as_ref().is_err_and(|it| !matches!(it, Error::Slow)) {
            // The feed outlasts outages, so the ticks after the cursor are gone. The bad quality marks the break.
            self.cursor = None;
        }
        outcome
    }

    fn limit(&self) -> Duration {
        Duration::from_millis(self.model.cluster.settings.field.max_age_ms)
    }

    /// Returns whether a subscription of the last model would miss something.
    fn adopt(&mut self, model: Arc<Model>) -> bool {
        let (limit, plan) = (self.limit(), self.model.cluster.manifest.run);
        self.model = model;
        self.model.cluster.manifest.run != plan
            && (self.space.arrange(&self.model, &self.names) || self.limit() != limit)
    }

    async fn read(&mut self, subscription: &mut Subscription) -> Result<bool, Error> {
        // The variable of each of its signals.
        let mut numbers = Vec::new();
        loop {
            let news = match subscription.try_next() {
                Some(news) => news,
                None => {
                    self.space.flush();
                    tokio::task::yield_now().await;
                    let Some(news) = subscription.next().await? else { return Ok(false) };
                    news
                }
            };
            let (signal, status, value) = match news {
                News::Value { signal, kind, sample } => {
                    self.trouble.clear();
                    let status = self.quality(subscription.signal(signal).side, &sample);
                    (signal, status, Some((kind, sample)))
                }
                News::Stalled { signal, .. } => (signal, StatusCode::BadNoCommunication, None),
                News::Stopped { signal, .. } => (signal, StatusCode::BadOutOfService, None),
                News::Model(model) => {
                    numbers.clear();
                    if self.adopt(model) {
                        return Ok(true);
                    }
                    continue;
                }
                News::Resumed { .. } | News::Uncompared { .. } => continue,
            };
            let find = |it| self.space.number(&subscription.signal(it as u32).column.name);
            numbers.extend((numbers.len()..subscription.count()).map(find));
            if let Some(number) = numbers[signal as usize] {
                self.space.show(number, status, value);
            }
        }
    }

    fn quality(&self, side: Side, sample: &Sample) -> StatusCode {
        let age = match side {
            Side::Streams => sample.age(),
            Side::Inputs => Some(Duration::ZERO),
        };
        match age.is_some_and(|it| it <= self.limit()) {
            false => StatusCode::UncertainLastUsableValue,
            true if sample.is_substitute => StatusCode::UncertainSubstituteValue,
            true => StatusCode::Good,
        }
    }
}
