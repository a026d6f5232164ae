//! The console of a railway in areas: one view of all, and each area's own console under `/areas/NAME/`.
//!
//! Each area is surveyed by a task of its own. A request waits for those only so long, and then says that it has
//! no word of the areas that are late.

use super::site::{Guarded, PERIOD, Site, Sites};
use super::{Refusal, assets};
use crate::{Diagnosis, Overview, Survey, metrics, readings};
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::{Json, Router};
use futures_util::future::join_all;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::OnceCell;
use tokio::time::timeout;
use tower_service::Service;

/// How long a status or a scrape waits for an area. The page asks often, and waits for one period.
const PATIENCE: Duration = Duration::from_millis(1_500);
/// How long a finished survey stands in for the next, while that is under way.
const USABLE: Duration = Duration::from_secs(2);
const LATE: &str = "it has yet to answer";

pub struct RailwayConsole {
    server: net::Server,
    wardens: Arc<net::Wardens>,
    url: String,
    token: String,
    railway: Arc<Railway>,
}

struct Railway {
    dir: PathBuf,
    areas: Mutex<BTreeMap<String, Arc<Area>>>,
}

#[derive(Default)]
struct Area {
    dir: PathBuf,
    /// Empty until its bundle could be read.
    opened: OnceCell<(Arc<Sites>, Router)>,
    /// Held by the task that surveys it.
    busy: Arc<tokio::sync::Mutex<()>>,
    /// What that last found, and when it ended.
    latest: Mutex<Option<(Instant, Found)>>,
}

type Found = Result<(Arc<Site>, Arc<Survey>), String>;

impl RailwayConsole {
    /// Takes the first of `ports` that is free. Port 0 stands for any.
    pub fn bind(dir: &Path, listen: Option<IpAddr>, ports: &[u16]) -> Result<Self, deploy::Error> {
        // No area's token may command another area, so this console draws one of its own.
        let (listen, own) = (super::Listen(listen), net::Network::loopback());
        // The page says what is wrong with an area's bundle.
        let read =
            |(name, dir): (_, PathBuf)| Some((name, deploy::Cluster::read(&dir).ok()?.network));
        let areas = Vec::from_iter(deploy::areas::list(dir)?.into_iter().filter_map(read));
        let wardens = net::Wardens::of_railway(&own, &areas);
        let shown = areas.last().map_or(&own, |it| &it.1);
        let server = listen.on_first(&wardens, shown, ports)?;
        let url = listen.url(shown, server.port());
        let railway = Arc::new(Railway { dir: dir.into(), areas: Mutex::default() });
        Ok(Self { server, wardens, url, token: own.credentials.token, railway })
    }

    /// Calls `announce` with the page's address and the token.
    pub async fn serve(self, announce: impl Fn(&str, &str)) -> std::io::Result<()> {
        announce(&self.url, &self.token);
        let routes = Router::new()
            .route("/v1/status", get(status))
            .route("/v1/areas", get(areas))
            .route("/metrics", get(scrape))
            .fallback(of_area)
            .with_state(self.railway.clone());
        let server = self.server.serve(routes.merge(assets::routes(assets::RAILWAY)));
        super::revocations::informed(&self.wardens, || self.railway.inform(&self.wardens), server)
            .await
    }
}

impl Railway {
    /// Those that its directory has now.
    fn areas(&self) -> BTreeMap<String, Arc<Area>> {
        let mut known = net::lock(&self.areas);
        if let Ok(listed) = deploy::areas::list(&self.dir) {
            let area = |(name, dir)| {
                let area = known
                    .get(&name)
                    .cloned()
                    .unwrap_or_else(|| Arc::new(Area { dir, ..Area::default() }));
                (name, area)
            };
            *known = listed.into_iter().map(area).collect();
        }
        known.clone()
    }

    /// Tells the wardens its present areas, and their plans. No area waits for another.
    fn inform(&self, wardens: &Arc<net::Wardens>) {
        let areas = self.areas();
        wardens.retain_areas(|name| areas.contains_key(name));
        for (name, area) in areas {
            let wardens = wardens.clone();
            tokio::spawn(async move {
                if let Ok((sites, _)) = area.open().await {
                    sites.clone().inform(wardens, Some(name)).await;
                }
            });
        }
    }

    async fn look(&self, patience: Duration) -> Vec<(String, Found)> {
        join_all(
            self.areas().into_iter().map(async |(name, area)| (name, area.look(patience).await)),
        )
        .await
    }
}

impl Area {
    async fn open(&self) -> Result<&(Arc<Sites>, Router), String> {
        let open = async || {
            let feed = client::feed::Feed::new(&self.dir);
            let model = feed.model().await?;
            let site = tokio::task::spawn_blocking(move || Site::open(model))
                .await
                .expect("opening does not panic")?;
            site.ending.follow(&site.cluster, &site.client);
            let sites = Arc::new(Sites::new(feed, site.into()));
            Ok((sites.clone(), super::routes(Guarded { sites, token: None })))
        };
        self.opened.get_or_try_init(open).await.map_err(|error: deploy::Error| error.to_string())
    }

    async fn site(&self) -> Result<Arc<Site>, String> {
        self.open().await?.0.current().await.map_err(|error| error.to_string())
    }

    /// A survey that begins after this call. It goes on even if it is too late for the caller.
    async fn look_anew(self: Arc<Self>) -> Found {
        let task = tokio::spawn(async move {
            let site = self.site().await?;
            let survey = site.new_survey().await;
            Ok((site, survey))
        });
        timeout(PATIENCE, task).await.or(Err(LATE))?.expect("a survey does not panic")
    }

    async fn survey(&self) -> Found {
        let site = self.site().await?;
        let (_, survey) = site.survey().await;
        Ok((site, survey))
    }

    async fn look(self: Arc<Self>, patience: Duration) -> Found {
        if let Ok(busy) = self.busy.clone().try_lock_owned() {
            let area = self.clone();
            tokio::spawn(async move {
                let found = area.survey().await;
                *net::lock(&area.latest) = Some((Instant::now(), found));
                drop(busy);
            });
        }
        let _ = timeout(patience, self.busy.lock()).await;
        let latest = net::lock(&self.latest).clone();
        latest.filter(|it| it.0.elapsed() < USABLE).map_or_else(|| Err(LATE.into()), |it| it.1)
    }
}

fn diagnose(found: &[(String, Found)]) -> Vec<(&str, Result<Diagnosis<'_>, &String>)> {
    found
        .iter()
        .map(|(name, it)| (name.as_str(), it.as_ref().map(|it| Diagnosis::of(&it.1))))
        .collect()
}

async fn status(State(railway): State<Arc<Railway>>) -> Response {
    // As an async closure, this crashes the incremental builds of Rust 1.95.
    async fn look((name, area): (String, Arc<Area>)) -> (String, Found) {
        (name, area.look_anew().await)
    }
    let found = join_all(railway.areas().into_iter().map(look)).await;
    Json(Overview::of(&diagnose(&found))).into_response()
}

async fn areas(State(railway): State<Arc<Railway>>) -> Response {
    let found = railway.look(PERIOD).await;
    ([(header::CACHE_CONTROL, "no-store")], Json(Overview::brief(&diagnose(&found))))
        .into_response()
}

async fn scrape(State(railway): State<Arc<Railway>>) -> impl IntoResponse {
    let with_ages = async |(name, found): (String, Found)| {
        let Ok((site, survey)) = found else { return (name, None) };
        let ages_ms =
            timeout(PATIENCE, readings::ages_ms(&site, &survey)).await.unwrap_or_default();
        (name, Some((survey, ages_ms)))
    };
    let areas = join_all(railway.look(PATIENCE).await.into_iter().map(with_ages)).await;
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::render_areas(areas))
}

/// Hands a request under `/areas/NAME/` to that area's console.
async fn of_area(
    State(railway): State<Arc<Railway>>,
    mut request: Request,
) -> Result<Response, Refusal> {
    let missing = || {
        (
            StatusCode::NOT_FOUND,
            "this is a railway's console; ask one of its areas, under /areas/NAME/".to_owned(),
        )
    };
    let target = request.uri().path_and_query();
    let (name, rest) = target.and_then(|it| net::area_in(it.as_str())).ok_or_else(missing)?;
    let area = railway.areas().remove(name).ok_or_else(missing)?;
    if !rest.starts_with('/') {
        return Ok(Redirect::temporary(&format!("{name}/")).into_response());
    }
    *request.uri_mut() = rest.parse().map_err(|_| missing())?;
    let mut routes =
        area.open().await.map_err(|why| (StatusCode::SERVICE_UNAVAILABLE, why))?.1.clone();
    Ok(routes.call(request).await.into_response())
}
