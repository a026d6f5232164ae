//! Carries each client's bytes to the library's own port on loopback, and back. The library shows nobody its
//! connections, so only here can a hang-up give a command up, and a revocation end a subscription.

use net::lock;
use socket2::{SockRef, TcpKeepalive};
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

pub const MAX_CLIENTS: usize = 2_048;
/// A client's machine that is silent for this long, or takes no bytes, has gone. No close can cross a cut.
const SILENCE: Duration = Duration::from_secs(3);
const PROBE: Duration = Duration::from_secs(1);
/// For a connection that has not logged in, so that strangers cannot keep all places.
const TIME_TO_LOG_IN: Duration = Duration::from_secs(30);
const BEAT: Duration = Duration::from_millis(100);
/// A server that has been held up for longer cannot tell how old a request is, nor whether a value is still live.
const HELD_UP: Duration = Duration::from_millis(500);
/// The server's first bytes: an acknowledgement, and the head of the answer that opens a secure channel. That head ends
/// with the channel's number, and is never encrypted.
const ACKNOWLEDGEMENT: usize = 28;
const HEAD: usize = 12;

#[derive(Default)]
pub struct Door {
    /// By their secure channels.
    lines: Mutex<HashMap<u32, Arc<Line>>>,
    /// The last beat, and the last one that came late.
    beats: Mutex<(Option<Instant>, Option<Instant>)>,
}

/// One client's connection.
#[derive(Default)]
pub struct Line {
    pub end: CancellationToken,
    /// Of all who have logged in on it.
    pub tokens: Mutex<BTreeSet<String>>,
    /// Its commands to each controller go one after another.
    pub turns: Mutex<HashMap<u32, Arc<tokio::sync::Mutex<()>>>>,
}

/// Its connections inherit these options.
pub fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let listener = std::net::TcpListener::bind(address)?;
    let socket = SockRef::from(&listener);
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.listen(MAX_CLIENTS as i32)?;
    Ok(listener)
}

impl Door {
    pub fn line(&self, channel: u32) -> Option<Arc<Line>> {
        lock(&self.lines).get(&channel).cloned()
    }

    pub fn lines(&self) -> Vec<Arc<Line>> {
        lock(&self.lines).values().cloned().collect()
    }

    /// Whether the server is being held up, or has been a moment ago.
    pub fn is_behind(&self) -> bool {
        let (last, late) = *lock(&self.beats);
        last.is_some_and(|it| it.elapsed() > HELD_UP)
            || late.is_some_and(|it| it.elapsed() < HELD_UP)
    }

    pub async fn serve<T>(
        self: Arc<Self>,
        listener: std::net::TcpListener,
        inside: SocketAddr,
    ) -> io::Result<T> {
        let listener = TcpListener::from_std(listener)?;
        // Each client takes three files, and the feed needs some too.
        let places = Arc::new(Semaphore::new(MAX_CLIENTS.min(net::open_files() / 4)));
        tokio::spawn(self.clone().beat());
        loop {
            let Ok((client, _)) = listener.accept().await else {
                sleep(BEAT).await;
                continue;
            };
            if let Ok(place) = places.clone().try_acquire_owned() {
                let door = self.clone();
                tokio::spawn(async move { (door.carry(client, inside).await, place) });
            }
        }
    }

    async fn beat(self: Arc<Self>) {
        loop {
            sleep(BEAT).await;
            let ((last, late), now) = (&mut *lock(&self.beats), Instant::now());
            if last.replace(now).is_some_and(|it| now - it > HELD_UP) {
                *late = Some(now);
            }
        }
    }

    async fn carry(&self, mut client: TcpStream, inside: SocketAddr) -> io::Result<()> {
        let socket = SockRef::from(&client);
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE).with_interval(PROBE))?;
        socket.set_tcp_user_timeout(Some(SILENCE))?;
        let mut server = TcpStream::connect(inside).await?;
        server.set_nodelay(true)?;
        let (mut requests, mut to_client) = client.split();
        let (mut answers, mut to_server) = server.split();
        let (line, mut channel) = (Arc::new(Line::default()), None);
        let answer = async {
            copy(&mut (&mut answers).take(ACKNOWLEDGEMENT as u64), &mut to_client).await?;
            let mut head = Vec::new();
            (&mut answers).take(HEAD as u64).read_to_end(&mut head).await?;
            if let [b'O', b'P', b'N', _, _, _, _, _, a, b, c, d] = head[..] {
                let number = *channel.insert(u32::from_le_bytes([a, b, c, d]));
                lock(&self.lines).insert(number, line.clone());
            }
            to_client.write_all(&head).await?;
            copy(&mut answers, &mut to_client).await
        };
        let dismissal = async {
            let is_open = timeout(TIME_TO_LOG_IN, line.end.cancelled()).await.is_err();
            if is_open && !lock(&line.tokens).is_empty() {
                line.end.cancelled().await;
            }
        };
        tokio::select! {
            _ = copy(&mut requests, &mut to_server) => {}
            _ = answer => {}
            () = dismissal => {}
        }
        line.end.cancel();
        channel.map(|it| lock(&self.lines).remove(&it));
        Ok(())
    }
}
