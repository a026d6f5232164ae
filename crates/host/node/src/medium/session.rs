//! The keys of one link, from the Noise `KK` handshake, in which each end knows the other's key.
//!
//! ```text
//! A (hears nothing)                   B
//!   initiation(A's boot)   ->             B offers a session
//!                          <-   response(B's boot)         A adopts B's boot
//!   cells                  ->             B adopts A's boot
//! ```
//!
//! An initiation may be a recording, so its session counts only once it is used, as in WireGuard.
//! Adopting a boot ends all that was under way with others, so no recording of a dead boot can
//! displace a live one. That takes no disk and no wall clock.
//!
//! Frames are encrypted with the handshake's keys by AES-GCM-SIV (RFC 8452). A medium whose memory is
//! put back uses nonces again before it can know. With this cipher, that shows only which frames are equal.

use super::frame::{Frame, Id, Kind, TAG_BYTES};
use super::voucher::{NOISE_BYTES, Stamp, Vouchers};
use super::{MILLISECOND_NS, Station};
use aes_gcm_siv::{AeadInOut, Aes256GcmSiv, KeyInit, Nonce};
use net::Key;
use serde::{Deserialize, Serialize};
use snow::resolvers::{DefaultResolver, FallbackResolver, RingResolver};
use snow::{Builder, HandshakeState};
use std::cell::OnceCell;

const PROTOCOL: &str = "Noise_KK_25519_AESGCM_SHA256";
const PURPOSE: &str = "lockstep medium frames";
/// Both ends may begin one at once, while frames of the one before are still under way.
const SESSIONS: usize = 3;
/// Keys are replaced after half to all of this, WireGuard's time, so that a host's do not age together.
const REKEY_NS: u64 = 120_000 * MILLISECOND_NS;

/// Names one start of one medium.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Boot {
    /// By the wall clock. If that is right, no flood of recordings can delay a handshake.
    pub started_ns: u64,
    /// Random.
    pub nonce: u64,
}

/// A medium, as its handshakes need it.
#[derive(Hash)]
pub struct Identity {
    pub run: u64,
    pub station: Station,
    pub private_key: Key,
    pub boot: Boot,
}

/// Why a frame is dropped.
pub enum Refusal {
    Forged,
    Foreign,
    Replayed,
    Fenced,
}

pub struct Session {
    pub id: Id,
    boot: Boot,
    /// For what is sent, and for what arrives.
    ciphers: Box<[Aes256GcmSiv; 2]>,
}

struct Initiation {
    id: Id,
    handshake: Box<HandshakeState>,
    message: Vec<u8>,
}

/// The answer to an initiation.
struct Offer {
    stamp: Stamp,
    initiation: Vec<u8>,
    response: Vec<u8>,
    session: Session,
}

pub struct Sessions {
    /// The latest machine heard of.
    pub peer: Station,
    /// All with one boot of the peer. The first is the latest, and the one to send by.
    live: Vec<Session>,
    /// For the initiation that came last, and for the one with the greatest stamp before it.
    offers: Vec<Offer>,
    initiation: Option<Initiation>,
    initiations: u64,
    /// Of all initiations that have come. A lower one is a recording, or its clock has gone back.
    greatest: Option<Stamp>,
    /// Made when first needed.
    vouchers: OnceCell<Box<Vouchers>>,
    rekey_at_ns: u64,
    /// A copy of `peer`, to show damage.
    located: Station,
}

impl Sessions {
    pub fn new(peer: Station) -> Self {
        let (live, offers, initiation, greatest, vouchers) = Default::default();
        Self {
            peer,
            live,
            offers,
            initiation,
            initiations: 0,
            greatest,
            vouchers,
            rekey_at_ns: 0,
            located: peer,
        }
    }

    /// Takes in news of where the peer is, unless it is about a machine that has been replaced.
    pub fn locate(&mut self, peer: Station) {
        if peer.tenure > self.peer.tenure {
            *self = Self { initiations: self.initiations, ..Self::new(peer) };
        } else if peer.tenure == self.peer.tenure {
            self.peer.address = peer.address.or(self.peer.address);
            self.located.address = peer.address.or(self.located.address);
        }
    }

    /// None if the two copies differ, so that a damaged address gets no datagram.
    pub fn address(&self) -> Option<std::net::SocketAddr> {
        self.peer.address.filter(|&it| Some(it) == self.located.address)
    }

    pub fn is_consistent(&self, now_ns: u64) -> bool {
        self.peer == self.located && self.rekey_at_ns <= now_ns + REKEY_NS
    }

    /// Has the next handshake made from scratch, in case what it keeps for one is damaged.
    pub fn forget_handshakes(&mut self) {
        (self.initiation, self.vouchers) = Default::default();
    }

    /// The peer's boot whose cells are accepted.
    pub fn adopted(&self) -> Option<Boot> {
        self.live.first().map(|session| session.boot)
    }

    pub fn is_initiating(&self) -> bool {
        self.initiation.is_some()
    }

    /// Whether there is no session, or only an old one.
    pub fn needs_keys(&self, now_ns: u64) -> bool {
        now_ns >= self.rekey_at_ns
    }

    /// For a link that works, unless its keys are old.
    pub fn stop_initiating(&mut self, now_ns: u64) {
        if !self.needs_keys(now_ns) {
            self.initiation = None;
        }
    }

    /// The message that begins a handshake. It stays the same until that ends.
    pub fn initiate(&mut self, own: &Identity) -> &[u8] {
        if self.initiation.is_none() {
            self.initiations += 1;
            let mut handshake = Box::new(self.handshake(own, true));
            let message = self.greeting(own, &mut handshake, None);
            self.initiation = Some(Initiation { id: id_of(&message), handshake, message });
        }
        self.initiation.as_ref().map_or(&[], |initiation| &initiation.message)
    }

    /// Gives the response to an initiation. An initiation that may be a recording takes from `doubtful_left`.
    pub fn respond(
        &mut self,
        own: &Identity,
        generation: u32,
        message: &[u8],
        doubtful_left: &mut usize,
    ) -> Result<(Kind, &[u8]), Refusal> {
        if generation < self.peer.tenure.generation {
            return Err(Refusal::Fenced);
        }
        let kind = Kind::Response { initiation: id_of(message) };
        if let Some(known) = self.offers.iter().position(|offer| offer.initiation == message) {
            return Ok((kind, &self.offers[known].response));
        }
        let (noise, stamp) = self.vouchers(own).open(message, None)?;
        if Some(stamp) <= self.greatest {
            *doubtful_left = doubtful_left.checked_sub(1).ok_or(Refusal::Replayed)?;
        }
        self.greatest = self.greatest.max(Some(stamp));
        let mut handshake = self.handshake(own, false);
        read(&mut handshake, noise)?;
        let response = self.greeting(own, &mut handshake, Some(id_of(message)));
        let session = Session::new(&mut handshake, stamp.0);
        let greatest = self.offers.drain(..).max_by_key(|offer| offer.stamp);
        self.offers.extend(greatest);
        self.offers.push(Offer { stamp, initiation: message.into(), response, session });
        Ok((kind, &self.offers[self.offers.len() - 1].response))
    }

    /// Takes in the response to our initiation.
    pub fn complete(
        &mut self,
        own: &Identity,
        now_ns: u64,
        id: Id,
        message: &[u8],
    ) -> Result<(), Refusal> {
        let (noise, (boot, _)) = self.vouchers(own).open(message, Some(id))?;
        let initiation = self.initiation.as_mut().filter(|it| it.id == id);
        let Initiation { handshake, .. } = initiation.ok_or(Refusal::Replayed)?;
        read(handshake, noise)?;
        let session = Session::new(handshake, boot);
        self.initiation = None;
        self.adopt(now_ns, session);
        Ok(())
    }

    /// The session to send by.
    pub fn current(&self) -> Option<&Session> {
        self.live.first()
    }

    /// Decrypts contents into `room`. The caller refuses a `number` that it has seen.
    pub fn open<'a>(
        &mut self,
        now_ns: u64,
        (id, number): (Id, u64),
        frame: Frame,
        room: &'a mut [u8],
    ) -> Result<&'a [u8], Refusal> {
        if let Some(session) = self.live.iter().find(|session| session.id == id) {
            return session.open(number, frame, room);
        }
        let offer = self.offers.iter().position(|offer| offer.session.id == id);
        let offer = offer.ok_or(Refusal::Replayed)?;
        let contents = self.offers[offer].session.open(number, frame, room)?;
        let session = self.offers.remove(offer).session;
        self.adopt(now_ns, session);
        Ok(contents)
    }

    fn adopt(&mut self, now_ns: u64, session: Session) {
        if self.adopted() != Some(session.boot) {
            self.live.clear();
            self.initiation = None;
        }
        self.offers.retain(|offer| offer.session.boot == session.boot);
        self.live.truncate(SESSIONS - 1);
        self.live.insert(0, session);
        self.rekey_at_ns = now_ns + rand::random_range(REKEY_NS / 2..REKEY_NS);
    }

    fn handshake(&self, own: &Identity, initiates: bool) -> HandshakeState {
        let mut ends = [own.station.segment, self.peer.segment];
        ends.rotate_left(usize::from(!initiates));
        let prologue = postcard::to_stdvec(&(PURPOSE, port::PROTOCOL, own.run, ends))
            .expect("a vector has room");
        let resolver = FallbackResolver::new(Box::new(RingResolver), Box::new(DefaultResolver));
        let build = || {
            let builder = Builder::with_resolver(PROTOCOL.parse()?, Box::new(resolver))
                .prologue(&prologue)?
                .local_private_key(&own.private_key.0)?
                .remote_public_key(&self.peer.key.0)?;
            if initiates { builder.build_initiator() } else { builder.build_responder() }
        };
        build().expect("the protocol is built in, and has its keys")
    }

    /// Our message of a handshake.
    fn greeting(
        &self,
        own: &Identity,
        handshake: &mut HandshakeState,
        answers: Option<Id>,
    ) -> Vec<u8> {
        let mut noise = [0; NOISE_BYTES];
        handshake.write_message(&[], &mut noise).expect("it is our turn, and there is room");
        self.vouchers(own).seal(&noise, answers, (own.boot, self.initiations))
    }

    fn vouchers(&self, own: &Identity) -> &Vouchers {
        self.vouchers.get_or_init(|| Box::new(Vouchers::new(own, &self.peer)))
    }
}

impl Session {
    /// From a handshake that has ended.
    fn new(handshake: &mut HandshakeState, boot: Boot) -> Self {
        let mut keys = <[_; 2]>::from(handshake.dangerously_get_raw_split());
        keys.rotate_left(usize::from(!handshake.is_initiator()));
        let ciphers = Box::new(keys.map(|key| Aes256GcmSiv::new(&key.into())));
        Self { id: id_of(handshake.get_handshake_hash()), boot, ciphers }
    }

    /// Fills `message`, which is a tag longer than `contents`.
    pub fn seal(&self, number: u64, envelope: &[u8], contents: &[u8], message: &mut [u8]) {
        let (text, place) = message.split_at_mut(contents.len());
        text.copy_from_slice(contents);
        let tag = self.ciphers[0].encrypt_inout_detached(&nonce(number), envelope, text.into());
        place.copy_from_slice(&tag.expect("a frame is short"));
    }

    fn open<'a>(&self, number: u64, frame: Frame, room: &'a mut [u8]) -> Result<&'a [u8], Refusal> {
        let (text, &tag) = frame.message.split_last_chunk::<TAG_BYTES>().ok_or(Refusal::Forged)?;
        let contents = &mut room[..text.len()];
        contents.copy_from_slice(text);
        self.ciphers[1]
            .decrypt_inout_detached(&nonce(number), frame.encoded, contents.into(), &tag.into())
            .map_err(|_| Refusal::Forged)?;
        Ok(contents)
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    nonce
}

fn read(handshake: &mut HandshakeState, noise: &[u8]) -> Result<(), Refusal> {
    handshake.read_message(noise, &mut []).map(drop).map_err(|_| Refusal::Forged)
}

/// Of a hash, or of a message that begins with a fresh public key.
fn id_of(bytes: &[u8]) -> Id {
    bytes.first_chunk().copied().unwrap_or_default()
}
