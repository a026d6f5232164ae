//! The files in run directories and bundles. Each is private and is replaced in one durable step.
//!
//! A binary file is the format's number, a checksum, and a postcard value.

use crate::error::{At, Error};
use serde::{Serialize, de::DeserializeOwned};
use std::{fs, path::Path};
use trace::checked;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Only [a past](crate::outline) differs from the formats before.
pub(crate) const FORMAT: u32 = 9;
/// Those of 0.5.0 and 0.6.0. Format 5 was that of an outline, and 6 was never used.
const FORMATS_OF_0_5_AND_0_6: [u32; 2] = [7, 8];
/// That of 0.4.0. [`FORMAT`] has only added variants and last fields, so both decode alike.
/// Lower ones are [`crate::released`].
pub(crate) const EARLIER_FORMAT: u32 = 4;

/// The bytes of a binary file before its value.
pub(crate) const HEADER: u64 = 12;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_as(FORMAT, value)
}

pub(crate) fn encode_as(format: u32, value: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(value).expect("stored types serialize, and paths are UTF-8");
    [&format.to_le_bytes()[..], &checksum(format, &body).to_le_bytes(), &body].concat()
}

/// From format 9 on it covers the number too, so that no flipped bit makes a file one of another format.
pub fn checksum(format: u32, body: &[u8]) -> u64 {
    xxh3_64_with_seed(body, if format < 9 { 0 } else { format.into() })
}

/// The value in bytes that [`encode`] has just made.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes.get(HEADER as usize..)?).ok()
}

/// The same for a value that has had its first field only `since` some format. That of an earlier one is `first`.
pub fn decode_with_first<T: DeserializeOwned>(
    bytes: &[u8],
    (since, first): (u32, impl Serialize),
) -> Option<T> {
    match u32::from_le_bytes(*bytes.first_chunk()?) < since {
        true => decode(&[&encode(&first), bytes.get(HEADER as usize..)?].concat()),
        false => decode(bytes),
    }
}

pub fn write(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    net::files::write_private(path, &encode(value)).at(path)
}

/// Reads a binary file, such as one that holds [`crate::Config::bytes`].
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    read_with(path, |format, body| match format {
        FORMAT => postcard::from_bytes(body),
        _ => decode_earlier(body),
    })
}

/// The checked bytes of a binary file's value, for a reader that decodes them itself.
pub fn read_undecoded(path: &Path) -> Result<Vec<u8>, Error> {
    read_with(path, |_, body| Ok(body.to_vec()))
}

fn read_with<T>(
    path: &Path,
    decode: impl FnOnce(u32, &[u8]) -> postcard::Result<T>,
) -> Result<T, Error> {
    let decode = |found, body: &[u8]| {
        let is_known =
            [EARLIER_FORMAT, FORMAT].contains(&found) || FORMATS_OF_0_5_AND_0_6.contains(&found);
        is_known.then(|| decode(found, body)).transpose().map(|it| it.ok_or(found))
    };
    read_up_to(path, FORMAT, decode)?.map_err(|found| Error::Format {
        path: path.into(),
        found,
        newest: FORMAT,
    })
}

pub(crate) fn format_of(path: &Path) -> Result<u32, Error> {
    read_up_to(path, FORMAT, |format, _| Ok(format))
}

pub(crate) fn read_or_default<T: DeserializeOwned + Default>(path: &Path) -> Result<T, Error> {
    if path.try_exists().at(path)? { read(path) } else { Ok(T::default()) }
}

/// `decode` gets the file's format, from 1 to `newest`, and its postcard value.
pub(crate) fn read_up_to<T>(
    path: &Path,
    newest: u32,
    decode: impl FnOnce(u32, &[u8]) -> postcard::Result<T>,
) -> Result<T, Error> {
    let bytes = fs::read(path).at(path)?;
    let parts = bytes
        .split_first_chunk()
        .and_then(|(format, rest)| Some((format, rest.split_first_chunk()?)));
    let (format, (sum, body)) = parts.ok_or_else(|| damaged(path, "it is cut short"))?;
    match u32::from_le_bytes(*format) {
        found if !(1..=newest).contains(&found) => {
            Err(Error::Format { path: path.into(), found, newest })
        }
        format if u64::from_le_bytes(*sum) == checksum(format, body) => {
            decode(format, body).map_err(|cause| damaged(path, cause))
        }
        _ => Err(damaged(path, "its checksum is wrong")),
    }
}

/// For bytes that an earlier release may have written without the value's last field or two, each an `Option`, a list or
/// a map. They are then empty. A field that is there must be sound.
pub fn decode_earlier<T: DeserializeOwned>(body: &[u8]) -> postcard::Result<T> {
    postcard::from_bytes(&[body, &[0; 2]].concat())
}

pub fn json(value: &impl Serialize) -> Vec<u8> {
    (serde_json::to_string_pretty(value).expect("stored types serialize") + "\n").into()
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    net::files::write_private(path, &json(value)).at(path)
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    serde_json::from_slice(&fs::read(path).at(path)?).map_err(|cause| damaged(path, cause))
}

/// For an object with a key at least.
pub(crate) fn checked_json(value: &impl Serialize) -> Vec<u8> {
    checked::object(&json(value)["{\n".len()..])
}

/// Earlier releases wrote no checksum. A damaged head reads as an unknown key, which `T` may refuse.
pub(crate) fn read_checked_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let mut text = fs::read(path).at(path)?;
    if checked::has_checksum(&text) {
        let rest = checked::rest(&text).ok_or_else(|| damaged(path, "its checksum is wrong"))?;
        text = [b"{\n", rest].concat();
    }
    serde_json::from_slice(&text).map_err(|cause| damaged(path, cause))
}

pub(crate) fn damaged(path: &Path, cause: impl ToString) -> Error {
    Error::Damaged { path: path.into(), cause: cause.to_string() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_earlier_format_may_lack_a_last_field_and_none_may_have_a_bad_one() {
        let dir = tempfile::tempdir().unwrap();
        let read = |bytes: Vec<u8>| {
            fs::write(dir.path().join("file"), bytes).unwrap();
            read::<(u8, Option<String>)>(&dir.path().join("file")).ok()
        };
        assert_eq!(read(encode_as(EARLIER_FORMAT, &7u8)), Some((7, None)));
        assert_eq!(read(encode_as(EARLIER_FORMAT, &(7u8, Some("x")))), Some((7, Some("x".into()))));
        assert_eq!([read(encode(&7u8)), read(encode_as(EARLIER_FORMAT, &[7u8, 2]))], [None, None]);
    }

    #[test]
    fn any_flipped_bit_or_cut_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let (path, value) = (dir.path().join("file"), vec![("track_1".to_owned(), 7u64); 3]);
        write(&path, &value).unwrap();
        let whole = fs::read(&path).unwrap();
        let decode = |bytes: &[u8]| {
            fs::write(&path, bytes).map(|()| read::<Vec<(String, u64)>>(&path)).unwrap()
        };
        assert_eq!(decode(&whole).unwrap(), value);
        for bit in 0..8 * whole.len() {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            let is_unknown = u32::from_le_bytes(*flipped.first_chunk().unwrap()) > FORMAT;
            assert_eq!(matches!(decode(&flipped).unwrap_err(), Error::Format { .. }), is_unknown);
            assert!(matches!(decode(&whole[..bit / 8]), Err(Error::Damaged { .. })));
        }
    }
}
