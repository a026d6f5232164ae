//! What ends each message of a handshake, so that a forgery costs its receiver no key exchange.
//!
//! A voucher is the sender's [`Stamp`], encrypted under a key that only the link's two ends can work out. It holds for one message.

use super::frame::{Id, TAG_BYTES};
use super::session::{Boot, Identity, Refusal};
use aes_gcm_siv::{AeadInOut, Aes256GcmSiv, KeyInit, Nonce};

const PURPOSE: &str = "lockstep medium vouchers, format 1";
/// A fresh public key, and the tag of an empty payload.
pub const NOISE_BYTES: usize = 32 + TAG_BYTES;
/// Three varints.
const MAX_STAMP_BYTES: usize = 30;

/// A boot, and how many handshakes it has begun on this link.
pub type Stamp = (Boot, u64);

/// For what is sent, and for what arrives.
pub struct Vouchers([Aes256GcmSiv; 2]);

impl Vouchers {
    /// This takes the one key exchange that strangers can cause on a link.
    pub fn new(own: &Identity, peer: &super::Station) -> Self {
        let secret = own.private_key.shared_with(&peer.key);
        let (here, there) = (own.station.segment, peer.segment);
        Self([(here, there), (there, here)].map(|ends| {
            let material =
                postcard::to_stdvec(&(secret, own.run, ends)).expect("a vector has room");
            Aes256GcmSiv::new(&blake3::derive_key(PURPOSE, &material).into())
        }))
    }

    /// The whole message. A response names the initiation that it `answers`.
    pub fn seal(&self, noise: &[u8], answers: Option<Id>, stamp: Stamp) -> Vec<u8> {
        let mut text = postcard::to_stdvec(&stamp).expect("a vector has room");
        let tag = self.0[0].encrypt_inout_detached(&nonce(answers), noise, (&mut text[..]).into());
        [noise, &text, &tag.expect("a stamp is short")].concat()
    }

    /// The part for Noise, and the stamp.
    pub fn open<'a>(
        &self,
        message: &'a [u8],
        answers: Option<Id>,
    ) -> Result<(&'a [u8], Stamp), Refusal> {
        let open = || {
            let (noise, voucher) = message.split_at_checked(NOISE_BYTES)?;
            let (text, &tag) = voucher.split_last_chunk::<TAG_BYTES>()?;
            let mut room = [0; MAX_STAMP_BYTES];
            let stamp = room.get_mut(..text.len())?;
            stamp.copy_from_slice(text);
            let nonce = nonce(answers);
            self.0[1].decrypt_inout_detached(&nonce, noise, stamp.into(), &tag.into()).ok()?;
            Some((noise, postcard::from_bytes(stamp).ok()?))
        };
        open().ok_or(Refusal::Forged)
    }
}

/// With this cipher a nonce may repeat.
fn nonce(answers: Option<Id>) -> Nonce {
    let mut nonce = Nonce::default();
    postcard::to_slice(&answers, &mut nonce).expect("an id is short");
    nonce
}
