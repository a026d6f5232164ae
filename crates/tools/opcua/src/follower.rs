//! Reads every tick of the served signals from the feed.

use crate::space::Space;
use client::Error;
use client::feed::{Cursor, Feed, Model, News, Request, Subscription};
use opcua::types::StatusCode;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

const RETRY: Duration = Duration::from_millis(250);
/// Between two looks for values that have grown too old.
const EXPIRY: Duration = Duration::from_millis(50);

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
            self.space.withdraw_all(StatusCode::BadNoCommunication);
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
        let request = Request {
            names,
            inputs: true,
            after,
            stall_after: self.space.limit,
            ..Default::default()
        };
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

    /// Returns whether a subscription of the last model would miss something.
    fn adopt(&mut self, model: Arc<Model>) -> bool {
        let (limit, last) = (self.space.limit, std::mem::replace(&mut self.model, model));
        let is_retyped =
            !Arc::ptr_eq(&last, &self.model) && self.space.arrange(&self.model, &self.names);
        if last.cluster.manifest.run != self.model.cluster.manifest.run {
            self.space.announce_change();
        }
        is_retyped || self.space.limit != limit
    }

    async fn read(&mut self, subscription: &mut Subscription) -> Result<bool, Error> {
        // The variable of each of its signals.
        let (mut numbers, mut expiry) = (Vec::new(), Instant::now());
        while let Some(news) = self.next(subscription, &mut expiry).await? {
            let mut number = |signal: u32| {
                let find = |it| self.space.number(&subscription.signal(it as u32).column.name);
                numbers.extend((numbers.len()..subscription.count()).map(find));
                numbers[signal as usize]
            };
            match news {
                News::Value { signal, kind, sample } if let Some(number) = number(signal) => {
                    self.trouble.clear();
                    self.space.take(number, &kind, sample);
                }
                News::Stalled { signal, .. } if let Some(number) = number(signal) => {
                    self.space.show(number, (StatusCode::BadNoCommunication, None));
                }
                News::Stopped { signal, .. } if let Some(number) = number(signal) => {
                    self.space.show(number, (StatusCode::BadOutOfService, None));
                }
                News::Model(model) => {
                    numbers.clear();
                    if self.adopt(model) {
                        return Ok(true);
                    }
                }
                _ => {}
            }
        }
        Ok(false)
    }

    /// Before it waits, it shows clients all that has come.
    async fn next(
        &mut self,
        from: &mut Subscription,
        expiry: &mut Instant,
    ) -> Result<Option<News>, Error> {
        if let Some(news) = from.try_next() {
            return Ok(Some(news));
        }
        loop {
            if *expiry <= Instant::now() {
                *expiry = Instant::now() + EXPIRY;
                self.space.expire();
            }
            self.space.flush();
            tokio::task::yield_now().await;
            if let Ok(outcome) = tokio::time::timeout_at(*expiry, from.next()).await {
                return outcome;
            }
        }
    }
}
