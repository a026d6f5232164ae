//! Takes a recorder's requests round a cut link, through the third recorder of its zone.
//!
//! A start must hear both peers, and neither can speak for the other. But the core trusts no network, so it may have their
//! own words by any way. The third recorder only passes sealed bytes on. A recorder that serves takes no detour, since it
//! needs just one peer.

use super::{Message, PATH, PATIENCE, Peers, unseal};
use axum::body::Bytes;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Router};
use quorum::{Address, Request, SEATS};

const DETOUR: &str = "/peer/detour";

/// Of the zone, if the request is from one of its recorders to another.
pub fn third(request: &Request) -> Option<Address> {
    let (from, to) = (request.from(), request.to());
    let seat = (0..SEATS as u8).find(|&it| it != from.seat && it != to.seat)?;
    (from.zone == to.zone && from.seat != to.seat).then_some(Address { zone: to.zone, seat })
}

impl Peers {
    pub(super) fn detour_routes(&self) -> Router {
        let (own, client, zones) = (self.host, self.client.clone(), self.zones.clone());
        let pass_on = async move |Extension(sender), body: Bytes| {
            let request = zones.unpack(&body, sender)?;
            let is_third =
                third(&request).and_then(|it| zones.endpoint(it)).is_some_and(|it| it.host == own);
            let to =
                zones.endpoint(request.to()).filter(|_| is_third).ok_or(StatusCode::FORBIDDEN)?;
            let reply = async {
                client
                    .post_stream(to, PATH, body, PATIENCE)
                    .await?
                    .bytes_unless_silent(PATIENCE)
                    .await
            };
            reply.await.map_err(|_| StatusCode::BAD_GATEWAY)
        };
        Router::new().route(DETOUR, post(pass_on))
    }

    pub(super) fn send_by_detour(&self, request: &Request) -> Option<()> {
        let third = self.zones.endpoint(third(request)?)?;
        let is_bulky = request.is_bulky();
        let place = self.detours[usize::from(request.to().seat)].take(is_bulky, is_bulky)?;
        let (body, client, post) =
            (self.zones.pack(request)?, self.client.clone(), self.post.clone());
        self.runtime.spawn(async move {
            let reply = client.post_stream(third, DETOUR, body, 2 * PATIENCE).await.ok()?;
            let reply = unseal(&reply.bytes_unless_silent(PATIENCE).await.ok()?)?;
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
