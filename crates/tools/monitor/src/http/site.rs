//! The run that is in the console's directory now. A console outlives starts, plans and runs.

use super::{Refusal, ending::Ending};
use crate::frame::{Frame, History};
use crate::{Survey, Surveyor};
use axum::extract::FromRequestParts;
use axum::http::{StatusCode, header, request::Parts};
use axum::response::{IntoResponse, Response};
use client::feed::{Feed, Model};
use deploy::{Cluster, PlanInfo};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::sync::{Mutex, Notify, Semaphore};

/// Between frames, and the age up to which a survey is used again.
pub const PERIOD: Duration = Duration::from_millis(250);
/// The same for a run that has stopped, whose survey opens its disks.
const STOPPED_PERIOD: Duration = Duration::from_secs(10);
/// The age up to which a survey can say which recorder to read from.
const USABLE: Duration = Duration::from_secs(2);
/// Each of these holds a thread. They have separate places, so that no reader keeps out a `set`.
const MAX_SETS: usize = 64;
const MAX_READERS: usize = 16;

/// Something, and when the survey behind it was taken.
pub type Dated<T> = (Instant, T);

/// One plan of one run, at one address.
pub struct Site {
    pub cluster: Cluster,
    pub plan_info: Arc<PlanInfo>,
    pub client: net::Client,
    pub sets: Arc<Semaphore>,
    pub readers: Arc<Semaphore>,
    pub ending: Ending,
    /// The answer to `/v1/map`, which has megabytes for a country.
    pub map: OnceLock<net::Bytes>,
    model: Arc<Model>,
    surveyor: Mutex<Surveyor>,
    survey: std::sync::Mutex<Option<Dated<Arc<Survey>>>>,
    frames: Mutex<(History, Option<Dated<Arc<Frame>>>)>,
}

impl Site {
    pub fn open(model: Arc<Model>) -> Result<Self, deploy::Error> {
        let cluster = model.cluster.clone();
        let surveyor = Surveyor::new(&cluster)?;
        Ok(Self {
            plan_info: surveyor.plan_info.clone(),
            client: surveyor.client.clone(),
            sets: Arc::new(Semaphore::new(MAX_SETS)),
            readers: Arc::new(Semaphore::new(MAX_READERS)),
            ending: Ending::default(),
            map: OnceLock::new(),
            model,
            surveyor: surveyor.into(),
            survey: Default::default(),
            frames: Mutex::default(),
            cluster,
        })
    }

    pub fn token(&self) -> &str {
        &self.cluster.network.credentials.token
    }

    /// A survey of many hosts is used for longer, but not so long that the page takes its values for old.
    fn period(&self) -> Duration {
        (PERIOD * self.cluster.manifest.hosts / 100).clamp(PERIOD, 2 * PERIOD)
    }

    pub async fn survey(&self) -> Dated<Arc<Survey>> {
        self.survey_for(Instant::now(), self.period()).await
    }

    /// A survey that begins after this call, and so counts no fewer ticks than anyone has been shown.
    pub async fn new_survey(&self) -> Arc<Survey> {
        self.survey_for(Instant::now(), Duration::ZERO).await.1
    }

    /// For a reading that does not rest on it, and so need not wait for one that is under way.
    pub async fn any_survey(&self) -> Arc<Survey> {
        let is_renewed = self.surveyor.try_lock().is_err();
        match self.last_survey(Instant::now(), USABLE).filter(|_| is_renewed) {
            Some((_, survey)) => survey,
            None => self.survey().await.1,
        }
    }

    /// If it began at most `age` before someone `asked`.
    fn last_survey(&self, asked: Instant, age: Duration) -> Option<Dated<Arc<Survey>>> {
        net::lock(&self.survey).clone().filter(|(at, survey)| {
            let unchanging = survey.stopped && self.cluster.is_stopped();
            asked.duration_since(*at) <= if unchanging { STOPPED_PERIOD } else { age }
        })
    }

    /// All who wait share the next one. With a silent host, a survey is older than a period when it ends.
    async fn survey_for(&self, asked: Instant, age: Duration) -> Dated<Arc<Survey>> {
        let mut surveyor = self.surveyor.lock().await;
        if let Some(fresh) = self.last_survey(asked, age) {
            return fresh;
        }
        let (at, mut survey) = (Instant::now(), surveyor.look().await);
        let hosts = self.cluster.network.directory.all().into_keys().zip(&survey.hosts);
        let answering = Vec::from_iter(hosts.filter(|it| it.1.answer.is_ok()).map(|it| it.0));
        survey.stopped |= self.ending.has_come(at, &answering);
        net::lock(&self.survey).insert((at, Arc::new(survey))).clone()
    }

    pub async fn frame(&self) -> Dated<Arc<Frame>> {
        let asked = Instant::now();
        let (history, last) = &mut *self.frames.lock().await;
        let (at, survey) = self.survey_for(asked, self.period()).await;
        if let Some(frame) = last.as_ref().filter(|frame| frame.0 == at) {
            return frame.clone();
        }
        last.insert((at, history.frame(self, &survey, at).await.into())).clone()
    }

    /// Runs a blocking client call on a thread of its own.
    pub fn spawn(
        self: Arc<Self>,
        places: fn(&Self) -> &Arc<Semaphore>,
        call: impl FnOnce(&Cluster) + Send + 'static,
    ) -> Result<(), Refusal> {
        let busy = |why: String| (StatusCode::SERVICE_UNAVAILABLE, why);
        let place = (places(&self).clone().try_acquire_owned())
            .map_err(|_| busy("too many such requests are open already".into()))?;
        let work = move || {
            call(&self.cluster);
            drop(place);
        };
        std::thread::Builder::new().spawn(work).map(drop).map_err(|error| busy(error.to_string()))
    }
}

/// A directory, and the site that was last found in it.
pub struct Sites {
    pub feed: Feed,
    last: Mutex<Arc<Site>>,
    /// The site has a token that the server does not know.
    pub new_token: Notify,
    /// Each receiver stands for values that are yet to be sent.
    pub unsent: tokio::sync::watch::Sender<()>,
}

impl Sites {
    pub fn new(feed: Feed, site: Arc<Site>) -> Self {
        Self { feed, last: site.into(), new_token: Notify::new(), unsent: Default::default() }
    }

    pub async fn last(&self) -> Arc<Site> {
        self.last.lock().await.clone()
    }

    /// Tells the wardens which hosts the present plan has.
    pub async fn inform(self: Arc<Self>, wardens: Arc<net::Wardens>, area: Option<String>) {
        if let Ok(site) = self.current().await {
            wardens.follow(area.as_deref(), &site.cluster.network);
        }
    }

    pub async fn current(&self) -> Result<Arc<Site>, deploy::Error> {
        let mut last = self.last.lock().await;
        let model = self.feed.model().await?;
        if !Arc::ptr_eq(&model, &last.model) {
            let site = tokio::task::spawn_blocking(move || Site::open(model));
            let site = site.await.expect("opening does not panic")?;
            if site.token() != last.token() {
                self.new_token.notify_one();
            }
            site.ending.follow(&site.cluster, &site.client);
            std::mem::replace(&mut *last, site.into()).ending.abandon();
        }
        Ok(last.clone())
    }
}

/// The sites, as one server sees them. Its guard has checked a request against `token`.
#[derive(Clone)]
pub struct Guarded {
    pub sites: Arc<Sites>,
    /// None if the server has a token of its own, which holds for any site.
    pub token: Option<Arc<str>>,
}

impl Guarded {
    pub async fn current(&self) -> Result<Arc<Site>, String> {
        let site = self.sites.current().await.map_err(|error| error.to_string())?;
        let is_known = self.token.as_deref().is_none_or(|it| it == site.token());
        is_known.then_some(site).ok_or_else(|| "the run has a new token; ask again".into())
    }

    /// For a request that only reads. It begins again if the plan is changed under it.
    pub async fn on_latest_plan<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        mut site: Arc<Site>,
        answer: impl Fn(Arc<Site>) -> F,
    ) -> Result<T, Refusal> {
        loop {
            let refusal = match answer(site.clone()).await {
                Err(refusal) if site.cluster.has_changed() => refusal,
                outcome => return outcome,
            };
            site = self.current().await.ok().filter(|it| !Arc::ptr_eq(it, &site)).ok_or(refusal)?;
        }
    }
}

/// Extracts the site for a request.
pub struct Current(pub Arc<Site>);

impl FromRequestParts<Guarded> for Current {
    type Rejection = Response;

    async fn from_request_parts(_: &mut Parts, guarded: &Guarded) -> Result<Self, Response> {
        let close = [(header::CONNECTION, "close")];
        let refuse = |why| (StatusCode::SERVICE_UNAVAILABLE, close, why).into_response();
        guarded.current().await.map(Self).map_err(refuse)
    }
}
