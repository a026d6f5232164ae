//! Takes a recorder's requests round a cut link, through the third recorder of its zone.
//!
//! A start must hear both peers, and neither can speak for the other. But the core trusts no network, so it may have their
//! own words by any way. The third recorder only passes bytes on, which bear a tag that it cannot make. A recorder that
//! serves takes no detour, since it needs just one peer.

use super::{Members, Message, PATIENCE, Peers, Zones, answer, unseal};
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Router};
use quorum::{Address, Request, SEATS};

/// On the third recorder, and on the one that is asked.
const DETOUR: &str = "/peer/detour";
const ARRIVAL: &str = "/peer/detoured";

/// Of the zone, if the request is from one of its recorders to another.
fn third(request: &Request) -> Option<Address> {
    let (from, to) = (request.from(), request.to());
    let seat = (0..SEATS as u8).find(|&it| it != from.seat && it != to.seat)?;
    (from.zone == to.zone && from.seat != to.seat).then_some(Address { zone: to.zone, seat })
}

/// The key of a request's tag, which only the two hosts at its ends can work out. That of its reply follows from both.
#[derive(Clone, Copy)]
struct TagKey([u8; 32]);

impl TagKey {
    fn between(own: net::Key, zones: &Zones, other: Address) -> Option<Self> {
        let public = zones.directory.all().get(&zones.endpoint(other)?.host)?.key;
        Some(Self(blake3::derive_key("lockstep detour", &own.shared_with(&public))))
    }

    fn for_reply_to(self, request: &[u8]) -> Self {
        Self(blake3::derive_key("lockstep detour reply", &[&self.0, request].concat()))
    }

    fn tag(self, mut message: Vec<u8>) -> Vec<u8> {
        message.extend(blake3::keyed_hash(&self.0, &message).as_bytes());
        message
    }

    fn check(self, tagged: &[u8]) -> Option<&[u8]> {
        let (message, tag) = tagged.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        (blake3::keyed_hash(&self.0, message) == *tag).then_some(message)
    }
}

/// A request's bytes, whatever its tag.
fn untagged(body: &[u8]) -> Result<&[u8], StatusCode> {
    Ok(body.split_last_chunk::<{ blake3::OUT_LEN }>().ok_or(StatusCode::BAD_REQUEST)?.0)
}

impl Peers {
    pub(super) fn detour_routes(&self) -> Router {
        let (own, client, zones) = (self.host, self.client.clone(), self.zones.clone());
        let pass_on = async move |Extension(sender), body: Bytes| {
            let request = zones.unpack(untagged(&body)?, sender)?;
            let is_third =
                third(&request).and_then(|it| zones.endpoint(it)).is_some_and(|it| it.host == own);
            let to =
                zones.endpoint(request.to()).filter(|_| is_third).ok_or(StatusCode::FORBIDDEN)?;
            let reply = async {
                client
                    .post_stream(to, ARRIVAL, body, PATIENCE)
                    .await?
                    .bytes_unless_silent(PATIENCE)
                    .await
            };
            reply.await.map_err(|_| StatusCode::BAD_GATEWAY)
        };
        let (own, zones, inbox) = (self.key, self.zones.clone(), self.post.clone());
        let arrive = async move |body: Bytes| {
            let (_, request): (Members, Request) =
                unseal(untagged(&body)?).ok_or(StatusCode::BAD_REQUEST)?;
            let proof = || {
                let key = TagKey::between(own, &zones, request.from())?;
                Some((key, key.check(&body)?, zones.endpoint(request.from())?.host))
            };
            let (key, message, host) = proof().ok_or(StatusCode::FORBIDDEN)?;
            let (state, asker) = (State((zones.clone(), inbox)), Extension(net::Sender(host)));
            let reply = answer(state, asker, body.slice_ref(message)).await?;
            Ok::<_, StatusCode>(key.for_reply_to(message).tag(reply))
        };
        Router::new().route(DETOUR, post(pass_on)).route(ARRIVAL, post(arrive))
    }

    pub(super) fn send_by_detour(&self, request: &Request) -> Option<()> {
        let third = self.zones.endpoint(third(request)?)?;
        let is_bulky = request.is_bulky();
        let place = self.detours[usize::from(request.to().seat)].take(is_bulky, is_bulky)?;
        let (message, client, post) =
            (self.zones.pack(request)?, self.client.clone(), self.post.clone());
        let (own, zones, to) = (self.key, self.zones.clone(), request.to());
        self.runtime.spawn(async move {
            let key = TagKey::between(own, &zones, to)?;
            let (reply_key, body) = (key.for_reply_to(&message), key.tag(message));
            let reply = client.post_stream(third, DETOUR, body, 2 * PATIENCE).await.ok()?;
            let reply = unseal(reply_key.check(&reply.bytes_unless_silent(PATIENCE).await.ok()?)?)?;
            drop(place);
            post.try_send(Message::Reply(reply)).ok()
        });
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::{Duration, Instant};

    /// A zone whose seats are on the hosts with these private keys.
    fn zones(keys: [net::Key; SEATS]) -> Zones {
        let mut directory = net::Network::loopback().directory;
        let host = |key: net::Key| net::Host { key: key.public(), ..directory.hosts[&0].clone() };
        directory.hosts = (0..).zip(keys.map(host)).collect();
        let seats = [0, 1, 2].map(|host| net::Endpoint { host, port: 3 });
        Zones { directory, endpoints: [(0, seats)].into() }
    }

    #[test]
    fn the_third_recorder_can_make_neither_a_request_nor_a_reply_that_passes_for_a_peers() {
        let keys = [(); SEATS].map(|()| net::Key::random());
        let key = |own: usize, seat| {
            TagKey::between(keys[own], &zones(keys), Address { zone: 0, seat }).unwrap()
        };
        let (asker, asked, question) = (key(0, 2), key(2, 0), &b"question"[..]);
        let request = asker.tag(question.into());
        assert_eq!(asked.check(&request), Some(question));
        let (reply, awaited) =
            (asked.for_reply_to(question).tag(vec![1]), asker.for_reply_to(question));
        assert_eq!(awaited.check(&reply), Some(&[1][..]));
        assert!(
            awaited.check(&request).is_none()
                && asker.for_reply_to(b"other").check(&reply).is_none()
        );
        for thirds in [key(1, 0), key(1, 2)] {
            assert_eq!(asked.check(&thirds.tag(question.into())), None);
            assert_eq!(awaited.check(&thirds.for_reply_to(question).tag(vec![1])), None);
        }
    }

    #[test]
    fn a_recorder_takes_no_request_of_one_peer_on_the_word_of_the_other() {
        let (zones, mut bytes) = (zones([(); SEATS].map(|()| net::Key::random())), [0; 64]);
        bytes[3] = 2;
        let body = zones.pack(&postcard::from_bytes(&bytes).unwrap()).unwrap();
        assert!(zones.unpack(&body, net::Sender(0)).is_ok());
        assert_eq!(zones.unpack(&body, net::Sender(1)), Err(StatusCode::FORBIDDEN));
    }

    #[test]
    fn a_recorder_that_does_not_serve_hears_a_peer_across_a_cut_link() {
        let (network, runtime) = (net::Network::loopback(), net::runtime().unwrap());
        let servers =
            [0; SEATS].map(|_| net::Server::bind(&network, ([127, 0, 0, 1], 0).into()).unwrap());
        let seats = servers.each_ref().map(|it| net::Endpoint { host: 0, port: it.port() });
        let cut = [seats[0], seats[1], net::Endpoint { host: 0, port: 1 }];
        let peers = [cut, seats, seats].map(|seats| {
            Peers::among(&network, [(0, seats)].into(), 0, runtime.handle().clone()).unwrap()
        });
        servers.into_iter().zip(&peers).for_each(|(server, it)| server.spawn(it.routes()).unwrap());
        std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));

        // From seat 0 to seat 2. The other zeros make the first kind of question, and of answer.
        let mut bytes = [0; 64];
        bytes[3] = 2;
        let (request, reply): (Request, quorum::Reply) =
            (postcard::from_bytes(&bytes).unwrap(), postcard::from_bytes(&bytes).unwrap());
        let began = Instant::now();
        let heard = loop {
            assert!(began.elapsed() < Duration::from_secs(60), "no reply has come");
            peers[0].send(request.clone(), false);
            if let Ok(Message::Request(asked, asker)) = peers[2].inbox.recv_timeout(PATIENCE / 100)
            {
                assert_eq!(asked, request);
                let _ = asker.send(reply.clone());
            }
            if let Ok(Message::Reply(heard)) = peers[0].inbox.try_recv() {
                break heard;
            }
        };
        assert_eq!(heard, reply);
        assert!(peers[1].inbox.try_recv().is_err());
    }
}
