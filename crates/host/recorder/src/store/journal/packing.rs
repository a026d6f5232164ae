//! Compresses the records of a zone that would otherwise write too much.
//!
//! An entry is much like its log's last few, which lie in earlier records. So records are compressed as
//! a stream, and reading one takes those before it. A stream ends after [`SPAN`] records at the latest.

use super::frame::{Frame, Header, PAGE};
use std::io::{self, Write};
use zstd::stream::raw::CParameter;
use zstd::stream::write::{Decoder, Encoder};

/// A start reads up to so many records from before its checkpoint.
pub const SPAN: u64 = 1024;

/// The fastest search, for short matches.
const LEVEL: i32 = 1;
/// A search in the last MiB, which has each log's last snapshot, saves an eighth more than one in the last 32 KiB. From a
/// cold cache it takes three times as long. journal/cheaper-commits.md has what others give.
const NEAR: [CParameter; 2] = [CParameter::HashLog(13), CParameter::WindowLog(15)];
const FAR: [CParameter; 2] = [CParameter::HashLog(17), CParameter::WindowLog(20)];

/// What records may take on average, which is 77 GB a day.
const ALLOWANCE: usize = 7 * PAGE / 4;
/// How far a burst may go beyond that.
const SAVINGS: usize = 64 * PAGE;

/// How much less than the allowance the latest records have taken, up to twice the savings.
pub struct Budget(usize);

impl Default for Budget {
    fn default() -> Self {
        Self(SAVINGS)
    }
}

impl Budget {
    /// For a record whose pages have this size if it stays plain.
    pub fn must_pack(&self, plain: usize) -> bool {
        plain > PAGE && self.0 < SAVINGS + plain
    }

    /// For each record, with the size of its pages.
    pub fn spend(&mut self, bytes: usize) {
        self.0 = (self.0 + ALLOWANCE).saturating_sub(bytes).min(2 * SAVINGS);
    }
}

pub struct Packer {
    encoder: Encoder<'static, Vec<u8>>,
    /// The numbers of the stream's first and latest records.
    first: u64,
    last: u64,
}

#[derive(Default)]
pub struct Unpacker {
    /// With the number of the last record that it has read.
    stream: Option<(Decoder<'static, Vec<u8>>, u64)>,
}

impl Packer {
    pub fn new(first: u64, budget: &Budget) -> io::Result<Self> {
        let mut encoder = Encoder::new(Vec::new(), LEVEL)?;
        let reach = if budget.0 < SAVINGS / 2 { FAR } else { NEAR };
        reach
            .into_iter()
            .chain([CParameter::MinMatch(5)])
            .try_for_each(|it| encoder.set_parameter(it))?;
        Ok(Self { encoder, first, last: first })
    }

    pub fn has_room_for(&self, number: u64) -> bool {
        number < self.first + SPAN
    }

    /// Returns the record's link in the stream, and its compressed bytes.
    pub fn pack(&mut self, number: u64, record: &[u8]) -> io::Result<(u16, &[u8])> {
        self.encoder.get_mut().clear();
        self.encoder.write_all(record)?;
        self.encoder.flush()?;
        let distance = number - std::mem::replace(&mut self.last, number);
        Ok((1 + distance as u16, self.encoder.get_ref()))
    }
}

impl Unpacker {
    /// `None` unless it has been given every earlier record of the stream.
    pub fn unpack<'a>(&'a mut self, frame: &'a Frame) -> io::Result<Option<&'a [u8]>> {
        let (Header { number, link, .. }, body) = (frame.header(), frame.body());
        let earlier = match link {
            0 => return Ok(Some(body)),
            1 => Some((Decoder::new(Vec::new())?, 0)),
            _ => self.stream.take().filter(|it| it.1 + u64::from(link - 1) == number),
        };
        self.stream = earlier.and_then(|(mut decoder, _)| {
            decoder.get_mut().clear();
            decoder.write_all(body).and_then(|()| decoder.flush()).ok()?;
            Some((decoder, number))
        });
        Ok(self.stream.as_ref().map(|(decoder, _)| &decoder.get_ref()[..]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_so_many_records_are_compressed_that_a_zone_keeps_to_its_allowance() {
        let packed = |pages: &[usize]| {
            let mut budget = Budget::default();
            let all = Vec::from_iter(pages.iter().cycle().take(1_200).map(|plain| {
                let is_packed = budget.must_pack(plain * PAGE);
                budget.spend(if is_packed { plain / 2 } else { *plain } * PAGE);
                is_packed
            }));
            all[600..].iter().filter(|&&it| it).count()
        };
        assert_eq!([&[1, 1, 1, 3][..], &[1, 6], &[4], &[2]].map(packed), [0, 300, 600, 150]);
    }
}
