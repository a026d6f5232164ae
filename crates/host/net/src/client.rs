//! A client that keeps its connections alive, and looks a host up anew for every request.

use crate::connector::Connector;
use crate::dialler::{Dialler, RoundTrips};
use crate::guard::{ACTS_FOR, PASS, WARRANT};
use crate::names::{self, AddressBook};
use crate::{
    Endpoint, Error, Network, guard::is_loopback_authority, identity::Holder, server::PATIENCE,
};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Method, Request, Uri, body::Incoming, header};
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::{
    client::legacy,
    rt::{TokioExecutor, TokioTimer},
};
use rustls::pki_types::ServerName;
use serde::{Serialize, de::DeserializeOwned};
use std::{sync::Arc, time::Duration};
use tokio_util::task::AbortOnDropHandle;

/// The longest reply that is read whole. Longer ones are read with [`Reply::chunk`].
const MAX_REPLY: usize = 256 << 20;

/// Cheap to clone; clones share their connections. Calls need a tokio runtime.
#[derive(Clone)]
pub struct Client {
    network: Arc<Network>,
    connector: Connector,
    round_trips: RoundTrips,
    pool: legacy::Client<Connector, Full<Bytes>>,
}

/// The body of a successful reply, still to be read.
pub struct Reply {
    body: Incoming,
}

impl Client {
    pub fn new(network: &Network) -> Result<Self, Error> {
        Self::with(network, |dialler| dialler)
    }

    /// For short questions that are repeated for ever. Their time limits find a dead peer, so an idle connection sends nothing.
    pub fn for_polls(network: &Network) -> Result<Self, Error> {
        Self::with(network, Dialler::without_probes)
    }

    fn with(network: &Network, adjust: fn(Dialler) -> Dialler) -> Result<Self, Error> {
        // A URL's user is the machine that is meant, so a connection to a replaced one is not reused.
        let name = |url: &Uri| {
            let user = url.authority().and_then(|it| it.as_str().split('@').next());
            ServerName::try_from(user.unwrap_or_default().to_owned())
        };
        let round_trips = RoundTrips::default();
        let tls = HttpsConnectorBuilder::new()
            .with_tls_config(network.credentials.client_tls()?)
            .https_or_http()
            .with_server_name_resolver(name)
            .enable_http1()
            .wrap_connector(adjust(Dialler::new(round_trips.clone())));
        let connector = Connector { tls, book: AddressBook::of(&network.directory) };
        // Dropping idle connections before the server does keeps a request from racing its close.
        let pool = legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(PATIENCE / 2)
            .build(connector.clone());
        Ok(Self { network: Arc::new(network.clone()), connector, round_trips, pool })
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    /// The same connections, for a console that [acts for](crate::Credentials::act_for) a caller.
    pub(crate) fn acting_for(&self, operator: &crate::Operator) -> Self {
        let mut network = self.network().clone();
        network.credentials.act_for(operator);
        Self { network: network.into(), ..self.clone() }
    }

    /// None once `revoke` has replaced the keys that this process has read.
    fn warrant(&self, host: &crate::Host) -> Option<String> {
        let credentials = &self.network.credentials;
        let issuer = credentials.issuer.as_ref().filter(|_| credentials.acts_for.is_none())?;
        let is_revoked = crate::revocations::look_up(&self.network, &credentials.badge()).ok()?;
        issuer.warrant(host).ok().filter(|_| !is_revoked)
    }

    pub fn round_trips(&self) -> &RoundTrips {
        &self.round_trips
    }

    /// An error's text. A time-out is blamed on the name service if the host's address is still being looked up.
    pub fn explain(&self, host: u32, error: &Error) -> String {
        let is_unknown =
            |name: &str| names::is_pending(name) && self.connector.book.proven(name).is_none();
        match error {
            Error::TimedOut
                if self.network.directory.find(host).is_some_and(|it| is_unknown(&it.address)) =>
            {
                format!("{}: {}", names::FAILED, names::SILENT)
            }
            _ => error.to_string(),
        }
    }

    /// Tries to prove an address of a host that has none yet, or whose name now leads elsewhere.
    pub async fn follow_name(&self, number: u32, host: &crate::Host) -> Option<()> {
        host.address.parse::<std::net::IpAddr>().err()?;
        let found = names::look_up(&host.address).await.ok()?;
        self.connector
            .book
            .proven(&host.address)
            .is_none_or(|it| !found.contains(&it))
            .then_some(())?;
        let name = Holder::Host(number, host.tenure()).name();
        let url = format!("https://{name}@{}", host.authority(0)).parse().ok()?;
        tokio::time::timeout(PATIENCE, self.connector.find(&url, None)).await.ok()?.ok().map(drop)
    }

    /// Starts a reply that may go on for ever. `limit` covers only its head.
    pub async fn stream(&self, to: Endpoint, path: &str, limit: Duration) -> Result<Reply, Error> {
        within(limit, self.send(Method::GET, to, path, None)).await
    }

    /// Like [`Self::stream`], for a question too long for a path.
    pub async fn post_stream(
        &self,
        to: Endpoint,
        path: &str,
        body: impl Into<Bytes>,
        limit: Duration,
    ) -> Result<Reply, Error> {
        within(
            limit,
            self.send(Method::POST, to, path, Some(("application/octet-stream", body.into()))),
        )
        .await
    }

    /// `limit` covers the whole exchange, here and below.
    pub async fn get(&self, to: Endpoint, path: &str, limit: Duration) -> Result<Bytes, Error> {
        within(limit, async { self.stream(to, path, limit).await?.bytes().await }).await
    }

    pub async fn post(
        &self,
        to: Endpoint,
        path: &str,
        body: impl Into<Bytes>,
        limit: Duration,
    ) -> Result<Bytes, Error> {
        within(limit, async { self.post_stream(to, path, body, limit).await?.bytes().await }).await
    }

    pub async fn get_json<T: DeserializeOwned>(
        &self,
        to: Endpoint,
        path: &str,
        limit: Duration,
    ) -> Result<T, Error> {
        within(limit, async { self.stream(to, path, limit).await?.json().await }).await
    }

    /// Reads a [`crate::Packed`] reply.
    pub async fn get_packed<T: DeserializeOwned>(
        &self,
        to: Endpoint,
        path: &str,
        limit: Duration,
    ) -> Result<T, Error> {
        crate::packed::unpack(&self.get(to, path, limit).await?, MAX_REPLY).map_err(malformed)
    }

    pub async fn post_json<T: DeserializeOwned>(
        &self,
        to: Endpoint,
        path: &str,
        body: &impl Serialize,
        limit: Duration,
    ) -> Result<T, Error> {
        let body = ("application/json", serde_json::to_vec(body).map_err(malformed)?.into());
        within(limit, async { self.send(Method::POST, to, path, Some(body)).await?.json().await })
            .await
    }

    /// Whether some process listens there. Its machine accepts for one that is paused, until its queue is full.
    pub async fn is_listening(&self, to: Endpoint, limit: Duration) -> bool {
        let Some(host) = self.network.directory.find(to.host) else { return false };
        let Some(address) = self.connector.book.best(&host.address) else { return false };
        let connect = tokio::net::TcpStream::connect(host.socket(address, to.port));
        matches!(tokio::time::timeout(limit, connect).await, Ok(Ok(_)))
    }

    async fn send(
        &self,
        method: Method,
        to: Endpoint,
        path: &str,
        body: Option<(&str, Bytes)>,
    ) -> Result<Reply, Error> {
        let Network { credentials, directory } = &*self.network;
        let host =
            directory.find(to.host).ok_or_else(|| malformed(format!("no host {}", to.host)))?;
        let address = host.authority(to.port);
        let has_effect = crate::warden::Wish::new(method == Method::GET, path).has_effect();
        let warrant = has_effect.then(|| self.warrant(&host)).flatten();
        let request = Request::builder().method(method).header(crate::guard::PLAN, directory.plan);
        let mut request = if credentials.certificate.is_some() {
            // No token is shown, so a stolen host learns nothing from those who call it.
            let name = Holder::Host(to.host, host.tenure()).name();
            request.uri(format!("https://{name}@{address}{path}"))
        } else if is_loopback_authority(&address) {
            let token = credentials.member.as_ref().map_or(&credentials.token, |own| &own.token);
            let request = request.uri(format!("http://{address}{path}"));
            request.header(header::AUTHORIZATION, format!("Bearer {token}"))
        } else {
            return Err(Error::Credentials(format!("calling {address} needs a certificate")));
        };
        for (name, pass) in [
            (PASS, credentials.pass()),
            (ACTS_FOR, credentials.acts_for.as_deref()),
            (WARRANT, warrant.as_deref()),
        ] {
            request = pass.into_iter().fold(request, |request, it| request.header(name, it));
        }
        if let Some((content_type, _)) = body {
            request = request.header(header::CONTENT_TYPE, content_type);
        }
        request.headers_mut().into_iter().for_each(crate::version::announce);
        let body = Full::new(body.unwrap_or_default().1);
        // As a task, so that a runtime with several threads shares the handshakes among them.
        let exchange = tokio::spawn(self.pool.request(request.body(body).map_err(malformed)?));
        let response = AbortOnDropHandle::new(exchange).await;
        let response = response.map_err(|error| Error::Broken(error.to_string()))?;
        let response = response.map_err(|error| match root_cause(&error) {
            cause if error.is_connect() => Error::Unreachable { address, cause },
            cause => Error::Broken(cause),
        })?;
        let status = response.status();
        if let Some(protocol) = crate::version::other_protocol(path, response.headers()) {
            return Err(Error::OtherProtocol(protocol));
        }
        let reply = Reply { body: response.into_body() };
        if status.is_success() {
            return Ok(reply);
        }
        let message = String::from_utf8_lossy(&reply.bytes().await?).into_owned();
        Err(Error::Refused { status: status.as_u16(), message })
    }
}

impl Reply {
    /// The next bytes to arrive, cut anywhere; `None` at a clean end. Cancelling loses nothing.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Error> {
        while let Some(frame) = self.body.frame().await {
            if let Ok(data) = frame.map_err(|error| Error::Broken(root_cause(&error)))?.into_data()
            {
                return Ok(Some(data));
            }
        }
        Ok(None)
    }

    /// All of it, however long that takes, unless nothing arrives for `limit`.
    pub async fn bytes_unless_silent(mut self, limit: Duration) -> Result<Bytes, Error> {
        let mut all = Vec::new();
        while let Some(chunk) = within(limit, self.chunk()).await? {
            if all.len() + chunk.len() > MAX_REPLY {
                return Err(malformed("the reply is too long"));
            }
            all.extend_from_slice(&chunk);
        }
        Ok(all.into())
    }

    async fn json<T: DeserializeOwned>(self) -> Result<T, Error> {
        serde_json::from_slice(&self.bytes().await?).map_err(malformed)
    }

    pub async fn bytes(self) -> Result<Bytes, Error> {
        let body = Limited::new(self.body, MAX_REPLY).collect().await;
        Ok(body.map_err(|error| Error::Broken(root_cause(&*error)))?.to_bytes())
    }
}

async fn within<T>(
    limit: Duration,
    work: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    tokio::time::timeout(limit, work).await.unwrap_or(Err(Error::TimedOut))
}

fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}

fn malformed(cause: impl ToString) -> Error {
    Error::Malformed(cause.to_string())
}
