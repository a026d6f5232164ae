//! What one linker sends another.
//!
//! A datagram is encrypted under the key that the whole railway has, which keeps strangers out. A cell in it is encrypted
//! again, under a key that only its two hosts have. A recorded cell can only repeat old ticks with their old times. So
//! linkers need no session, and may be of different plans.

use aes_gcm_siv::{AeadInOut, Aes256GcmSiv, KeyInit};
use net::Key;
use net::linking::{Card, Notice};
use serde::{Deserialize, Serialize};

/// Raise it with any change to these messages. Areas that differ in it hear nothing of each other.
const FORMAT: [u8; 1] = [2];
const NONCE_BYTES: usize = 12;
const TAG_BYTES: usize = 16;

/// An IP address or a DNS name, and a port.
pub(super) type Address = (String, u16);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Message {
    /// It asks for an introduction and all notices.
    Call,
    /// The sender's own area, and its own card.
    Introduction(String, Card),
    Notice(Notice),
    /// With the sender's public key.
    Cell(Key, Vec<u8>),
}

pub(super) struct Cipher(Aes256GcmSiv);

impl Cipher {
    pub fn new(key: [u8; 32]) -> Self {
        Self(Aes256GcmSiv::new(&key.into()))
    }

    /// For the cells that one of two hosts sends, which has the public key `sender`.
    pub fn between(private: &Key, public: &Key, sender: &Key) -> Self {
        Self::new(blake3::derive_key(
            "lockstep link cells",
            &[private.shared_with(public), sender.0].concat(),
        ))
    }

    pub fn encrypt(&self, mut text: Vec<u8>) -> Vec<u8> {
        let nonce: [u8; NONCE_BYTES] = rand::random();
        let tag = self.0.encrypt_inout_detached(&nonce.into(), &FORMAT, (&mut text[..]).into());
        [&nonce[..], &text, &tag.expect("a cell is short")].concat()
    }

    pub fn decrypt<'a>(&self, bytes: &'a mut [u8]) -> Option<&'a [u8]> {
        let (&mut nonce, rest) = bytes.split_first_chunk_mut::<NONCE_BYTES>()?;
        let (text, &mut tag) = rest.split_last_chunk_mut::<TAG_BYTES>()?;
        self.0
            .decrypt_inout_detached(&nonce.into(), &FORMAT, (&mut *text).into(), &tag.into())
            .ok()?;
        Some(text)
    }

    pub fn pack(&self, sender: &Address, message: &Message) -> Vec<u8> {
        self.encrypt(postcard::to_stdvec(&(sender, message)).expect("a vector has room"))
    }

    pub fn unpack(&self, datagram: &mut [u8]) -> Option<(Address, Message)> {
        postcard::from_bytes(self.decrypt(datagram)?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_opens_only_unchanged_and_under_its_railways_key() {
        let [own, other] = [1, 2].map(|it| Cipher::new([it; 32]));
        let sent = (("north".to_owned(), 7400), Message::Cell(Key::default(), b"cell".into()));
        let datagram = own.pack(&sent.0, &sent.1);
        assert_eq!(own.unpack(&mut datagram.clone()), Some(sent));
        assert_eq!(other.unpack(&mut datagram.clone()), None);
        for at in 0..datagram.len() {
            let mut damaged = datagram.clone();
            damaged[at] ^= 1;
            assert_eq!(own.unpack(&mut damaged), None);
            assert_eq!(own.unpack(&mut datagram.clone()[..at]), None);
        }
    }
}
