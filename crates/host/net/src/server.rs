//! A guarded server on one thread. A slow or silent client holds one connection and nothing else.

use crate::guard::{self, Admitted, Caller, Refusal};
use crate::identity::Holder;
use crate::line::{Line, Socket};
use crate::room::{Kind, Room, Seat};
use crate::warden::{Warden, Wish};
use crate::{Credentials, Denial, Error, Ground, Network, Operator, Wardens, version};
use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::DefaultBodyLimit;
use axum::http::{Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::future::{join_all, select_all};
use futures_util::{FutureExt, StreamExt, stream};
use http_body_util::BodyExt;
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use socket2::{SockRef, TcpKeepalive};
use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::task::Poll;
use std::time::Duration;
use std::{io, sync::Arc, thread};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsAcceptor;
use tower_service::Service;

/// The longest request body, unless a route sets a `DefaultBodyLimit` of its own.
const MAX_BODY: usize = 1 << 20;
const MAX_HEADERS: usize = 256 << 10;
/// For a handshake, for the head of the next request, and for a body beyond its bytes' time.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);
/// The slowest that a body may come: 50 kB a second.
const TIME_PER_BYTE: Duration = Duration::from_micros(20);
/// The first byte of every TLS connection, and of no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;
const CROWDED: Refusal = (StatusCode::TOO_MANY_REQUESTS, "too many such requests are open");

pub struct Server {
    listener: std::net::TcpListener,
    address: SocketAddr,
    site: Site,
    connections: usize,
}

/// What all of a server's connections share.
struct Site {
    wardens: Arc<Wardens>,
    tls: Option<TlsAcceptor>,
    /// Whether a caller on loopback may read with no token.
    trusts_loopback: bool,
    routes: Router,
}

impl Server {
    /// Port 0 takes a free one. Needs no runtime.
    pub fn bind(network: &Network, address: SocketAddr) -> Result<Self, Error> {
        Self::listen(Wardens::of(network), network.credentials.server_tls(false)?, address)
    }

    /// With credentials to `show`, it speaks TLS and answers nobody without a token.
    pub fn for_console(
        wardens: Arc<Wardens>,
        show: Option<&Credentials>,
        address: SocketAddr,
    ) -> Result<Self, Error> {
        let tls = show.map(|it| it.server_tls(true)).transpose()?.flatten();
        let mut server = Self::listen(wardens, tls, address)?;
        server.site.trusts_loopback = show.is_none();
        Ok(server)
    }

    fn listen(
        wardens: Arc<Wardens>,
        tls: Option<rustls::ServerConfig>,
        address: SocketAddr,
    ) -> Result<Self, Error> {
        if tls.is_none() && !address.ip().is_loopback() {
            return Err(Error::Credentials(format!("serving on {address} needs a certificate")));
        }
        let listen = || {
            let (listener, connections) = (std::net::TcpListener::bind(address)?, Room::size());
            listener.set_nonblocking(true)?;
            // Every watch connects again at the moment that a recorder is back.
            SockRef::from(&listener).listen(connections as i32)?;
            let site = Site {
                wardens,
                tls: tls.map(|config| Arc::new(config).into()),
                trusts_loopback: true,
                routes: Router::new(),
            };
            Ok(Self { address: listener.local_addr()?, listener, site, connections })
        };
        listen().map_err(|cause| Error::Listen { address, cause })
    }

    /// Takes no more connections than this, whatever the limit on open files allows.
    pub fn at_most(self, connections: usize) -> Self {
        Self { connections: self.connections.min(connections), ..self }
    }

    /// Gives a check that its keys in memory are still those that it was given.
    pub fn key_check(&self) -> impl Fn() -> bool + use<> {
        let own = self.site.wardens.own.clone();
        move || own.is_intact()
    }

    pub fn port(&self) -> u16 {
        self.address.port()
    }

    /// Serves on a thread of its own, for as long as the process lives.
    pub fn spawn(self, routes: Router) -> io::Result<()> {
        let runtime = crate::runtime()?;
        let thread = thread::Builder::new().name("http".into());
        thread.spawn(move || runtime.block_on(self.serve(routes))).map(drop)
    }

    /// Serves on the current runtime, until the future is dropped.
    pub async fn serve(self, routes: Router) -> io::Result<()> {
        let listener = TcpListener::from_std(self.listener)?;
        let routes = routes.layer(DefaultBodyLimit::max(MAX_BODY)).with_state(());
        let site = Arc::new(Site { routes, ..self.site });
        let room = Room::new(self.connections);
        loop {
            let Ok((stream, from)) = listener.accept().await else {
                sleep(Duration::from_millis(10)).await;
                continue;
            };
            let (site, seat) = (site.clone(), room.seat().await);
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = seat.evicted() => {}
                    // A connection's failure is its client's affair.
                    _ = site.connection(stream, from.ip().to_canonical(), &seat) => {}
                }
            });
        }
    }
}

impl Site {
    async fn connection(
        &self,
        stream: TcpStream,
        address: IpAddr,
        seat: &Arc<Seat>,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        SockRef::from(&stream)
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(PATIENCE).with_interval(PATIENCE))?;
        let mut first = [0];
        timeout(PATIENCE, stream.peek(&mut first)).await??;
        let (stream, line) = Socket::new(stream);
        let is_trusted = self.trusts_loopback && address.is_loopback();
        match &self.tls {
            Some(tls) if first == [TLS_HANDSHAKE] => {
                let stream = timeout(PATIENCE, tls.accept(stream)).await??;
                let shown = stream.get_ref().1.peer_certificates().and_then(|chain| chain.first());
                let holder = shown.and_then(Holder::of);
                self.converse(stream, &line, Caller { is_trusted, holder }, seat).await
            }
            _ if address.is_loopback() => {
                self.converse(stream, &line, Caller { is_trusted, holder: None }, seat).await
            }
            _ => Ok(()),
        }
    }

    async fn converse(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        line: &Line,
        caller: Caller,
        seat: &Arc<Seat>,
    ) -> io::Result<()> {
        let answer = |request: Request<Incoming>| async move {
            let close = |refusal| ([(header::CONNECTION, "close")], refusal).into_response();
            let mut response = self.answer(request, line, caller, seat).await.unwrap_or_else(close);
            if response.status() == StatusCode::UNAUTHORIZED {
                // RFC 9110 requires a scheme. At `Basic`, a browser asks its user.
                let scheme = header::HeaderValue::from_static(match self.trusts_loopback {
                    true => "Bearer realm=\"lockstep\"",
                    false => "Basic realm=\"lockstep\"",
                });
                response.headers_mut().insert(header::WWW_AUTHENTICATE, scheme);
            }
            version::announce(response.headers_mut());
            Ok::<_, Infallible>(response)
        };
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(PATIENCE)
            .max_buf_size(MAX_HEADERS)
            .serve_connection(TokioIo::new(stream), service_fn(answer))
            .await
            .map_err(io::Error::other)
    }

    async fn answer(
        &self,
        mut request: Request<Incoming>,
        line: &Line,
        caller: Caller,
        seat: &Arc<Seat>,
    ) -> Result<Response, Refusal> {
        // Only `lockstep` itself names a plan. Other programs use the routes that the manual promises.
        if request.headers().contains_key(guard::PLAN)
            && let Some(theirs) = version::other_protocol(request.uri().path(), request.headers())
        {
            let text =
                format!("this host speaks {}, and the caller {theirs}", version::own_protocol());
            return Ok((StatusCode::BAD_REQUEST, text).into_response());
        }
        let admitted = guard::admit(&self.wardens, caller, &request)?;
        let sender = if let Admitted::Host(sender) = admitted { Some(sender) } else { None };
        let kind = match sender {
            Some(_) => Kind::Peer,
            // A crowd of these waits together for the recorders, and would take all places for reads.
            None if guard::reads(&request) && request.uri().path().ends_with("/v1/values") => {
                Kind::Stream
            }
            None if guard::reads(&request) => Kind::Read,
            None => Kind::Change,
        };
        let spare = || match &admitted {
            Admitted::Operator(operator, _) => seat.begin_spare(operator.badge.clone()),
            _ => None,
        };
        let mut busy = seat.begin(kind).or_else(spare).ok_or(CROWDED)?;
        request.extensions_mut().insert(line.clone());
        if sender.is_none() && !guard::reads(&request) {
            request.extensions_mut().insert(line.arrival());
        }
        sender.map(|sender| request.extensions_mut().insert(sender));
        let request = request.map(punctual);
        let response = match admitted {
            Admitted::Host(_) => self.route(request).await,
            Admitted::Operator(operator, wardens) => self.serve(request, operator, wardens).await,
            Admitted::Trespasser(operator, warden) => {
                let what = Wish::new(guard::reads(&request), request.uri().path()).words();
                reported(operator.deny(&what, Ground::NoRight).into_response(), &operator, &warden)
                    .await
            }
        };
        if sender.is_none() && response.size_hint().exact().is_none() {
            busy = busy.turn_into(Kind::Stream).ok_or(CROWDED)?;
        }
        // A refusal only costs the streams time.
        let _ = line.limit_sending(response.size_hint().exact(), sender.is_some());
        // The body holds the place. Of the adapters, only this one passes its length on.
        let hold = move |error| (&busy, error).1;
        Ok(response.map(|body| Body::new(body.map_err(hold))))
    }

    async fn route(&self, request: Request<Body>) -> Response {
        let Ok(response) = self.routes.clone().call(request).await;
        response
    }

    /// One warden's refusal is enough.
    async fn serve(
        &self,
        request: Request<Body>,
        operator: Operator,
        wardens: Vec<Arc<Warden>>,
    ) -> Response {
        let (is_get, (mut head, mut body)) = (guard::reads(&request), request.into_parts());
        let wish = Wish::new(is_get, head.uri.path());
        for warden in &wardens {
            if let Err(denial) = warden.screen(&operator, wish) {
                return reported(denial.into_response(), &operator, warden).await;
            }
        }
        if operator.badge.is_some() {
            let (caller, all) = (operator.clone(), wardens.clone());
            body = match arrived(body, move || all.iter().any(|it| it.is_revoked(&caller))).await {
                Ok(body) => body,
                Err(cause) => return (StatusCode::BAD_REQUEST, cause.to_string()).into_response(),
            };
            let refusals = join_all(wardens.iter().map(|it| it.check(&operator, wish))).await;
            let first = refusals.into_iter().zip(&wardens).find(|it| it.0.is_some());
            if let Some((Some(refusal), warden)) = first {
                return reported(refusal, &operator, warden).await;
            }
        }
        head.extensions.insert(operator.clone());
        let response = self.route(Request::from_parts(head, body)).await;
        let response = reported(response, &operator, &wardens[0]).await;
        if operator.badge.is_none() || response.size_hint().exact().is_some() {
            return response;
        }
        let revoked = async move {
            select_all(wardens.iter().map(|it| Box::pin(it.await_revocation(&operator)))).await;
        };
        response.map(|body| broken_off(body, revoked))
    }
}

/// The same response, once any denial in it has been written down.
async fn reported(response: Response, operator: &Operator, warden: &Arc<Warden>) -> Response {
    if let Some(denial) = response.extensions().get::<Denial>().cloned() {
        // As a task, so that the caller cannot prevent it by hanging up.
        let (operator, warden) = (operator.clone(), warden.clone());
        let _ = tokio::spawn(async move { warden.report(&operator, &denial).await }).await;
    }
    response
}

/// The same body, once it has come. One that is longer than any command's is left to its route, and fails at its
/// end if its sender has been revoked by then.
async fn arrived(
    body: Body,
    is_revoked: impl FnOnce() -> bool + Send + 'static,
) -> Result<Body, axum::Error> {
    let (mut rest, mut first) = (body.into_data_stream(), Vec::new());
    while first.len() <= MAX_BODY {
        let Some(chunk) = rest.next().await else { return Ok(first.into()) };
        first.extend_from_slice(&chunk?);
    }
    let end = stream::once(async {
        match is_revoked() {
            true => Err(axum::Error::new(crate::operator::REVOKED)),
            false => Ok(crate::Bytes::new()),
        }
    });
    Ok(Body::from_stream(stream::iter([Ok(first.into())]).chain(rest).chain(end)))
}

/// The same body, which fails once its reader's bundle has been revoked.
fn broken_off(body: Body, revoked: impl Future<Output = ()> + Send + 'static) -> Body {
    let (mut body, mut revoked) = (body.into_data_stream(), Box::pin(revoked.fuse()));
    Body::from_stream(stream::poll_fn(move |context| match revoked.poll_unpin(context) {
        Poll::Ready(()) => Poll::Ready(Some(Err(axum::Error::new(crate::operator::REVOKED)))),
        Poll::Pending => body.poll_next_unpin(context),
    }))
}

/// The same body, which fails once it is overdue.
fn punctual(body: Incoming) -> Body {
    let start = (body.into_data_stream(), Instant::now() + PATIENCE);
    Body::from_stream(stream::try_unfold(start, async |(mut body, due)| {
        let late = |_| io::Error::other("the request's body came too slowly");
        let chunk = timeout_at(due, body.next()).await.map_err(late)?;
        let Some(chunk) = chunk.transpose().map_err(io::Error::other)? else { return Ok(None) };
        let due = due + TIME_PER_BYTE * chunk.len() as u32;
        io::Result::Ok(Some((chunk, (body, due))))
    }))
}
