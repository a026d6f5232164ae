//! Replies as compressed postcard, for those that a client asks of every server of a cluster.

use axum::response::{IntoResponse, Response};
use serde::{Serialize, de::DeserializeOwned};
use std::io;

const LEVEL: i32 = 1;

/// What [`crate::Client::get_packed`] reads.
pub struct Packed<T>(pub T);

impl<T: Serialize> Packed<T> {
    pub fn bytes(&self) -> Vec<u8> {
        let plain = postcard::to_stdvec(&self.0).expect("a reply serializes");
        zstd::bulk::compress(&plain, LEVEL).expect("a vector has room")
    }
}

impl<T: Serialize> IntoResponse for Packed<T> {
    fn into_response(self) -> Response {
        self.bytes().into_response()
    }
}

/// Refuses bytes that unfold to more than `limit`.
pub fn unpack<T: DeserializeOwned>(packed: &[u8], limit: usize) -> io::Result<T> {
    // A stream would need a window of its own, which costs a client more than all else in a small reply.
    let length = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten();
    let length = length
        .filter(|&it| it <= limit as u64)
        .ok_or_else(|| io::Error::other("it is too long, or has no length"))?;
    // A faulty sender may claim any length.
    let mut plain = Vec::new();
    plain.try_reserve_exact(length as usize)?;
    zstd::bulk::Decompressor::new()?.decompress_to_buffer(packed, &mut plain)?;
    postcard::from_bytes(&plain).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_that_claims_more_than_any_memory_is_refused() {
        let head_with_a_long_length = [0x28, 0xb5, 0x2f, 0xfd, 0xe0];
        let packed =
            [&head_with_a_long_length[..], &(1u64 << 60).to_le_bytes(), &[1, 0, 0]].concat();
        assert_eq!(
            unpack::<()>(&packed, usize::MAX).unwrap_err().kind(),
            io::ErrorKind::OutOfMemory
        );
    }

    #[tokio::test]
    async fn a_reply_comes_back_whole_and_one_that_unfolds_past_the_limit_is_refused() {
        let value = vec![7u64; 1000];
        let body = Packed(&value).into_response().into_body();
        let packed = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        assert_eq!(unpack::<Vec<u64>>(&packed, 2000).unwrap(), value);
        assert!(unpack::<Vec<u64>>(&packed, 500).is_err());
        assert!(unpack::<Vec<u64>>(&packed[..packed.len() - 1], 2000).is_err());
    }
}
