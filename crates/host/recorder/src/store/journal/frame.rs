//! A journal record as whole pages, and what a start can tell from pages that hold no sound record.
//!
//! ```text
//!   frame  | checksum, number, length, link in its stream | body
//!   pages  | the frame in shares of 504 bytes, zeros, and in the last sector the XOR of all shares
//!   sector | share | the record's number | checksum of this sector at this offset
//! ```
//!
//! A power cut leaves each sector as it was or as it was meant to be, and both have a sound checksum.
//! Damage does not. So one page is enough to tell a torn record from a damaged one.

use super::super::checked;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const PAGE: usize = 4096;
pub const HEADER: usize = 24;
const SECTOR: usize = 512;
const SHARE: usize = SECTOR - 8;
const LENGTH_BITS: u32 = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// In sectors, with parity.
    Guarded,
    /// The frame and then zeros, as stores up to format 5 have it.
    Plain,
    /// A second copy of a plain record, some pages ahead of it. Nothing writes these any more.
    Spare,
}

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub number: u64,
    length: usize,
    /// 0 if it is not compressed, and 1 if it begins a stream. Else 1 more than the distance back to its stream's last record.
    pub link: u16,
}

/// A header and a body, with a sound checksum.
#[derive(Default)]
pub struct Frame(Vec<u8>);

/// What lies where the next record is due, if that cannot be read.
pub enum Remnant {
    /// It was never written whole, so it has had no receipt.
    Torn,
    Mended(Frame),
    /// It may have had its receipt.
    Damaged,
}

const SPARE: u64 = 1 << 63;

impl Layout {
    /// No frame passes in another layout than its own.
    pub fn seed(self, store: u64) -> u64 {
        match self {
            Self::Guarded => store ^ 1,
            Self::Plain => store,
            Self::Spare => store ^ SPARE,
        }
    }

    /// The bytes of the pages that a body of this length takes.
    pub fn size(self, body: usize) -> usize {
        let bytes = match self {
            Self::Guarded => ((HEADER + body).div_ceil(SHARE) + 1) * SECTOR,
            Self::Plain | Self::Spare => HEADER + body,
        };
        bytes.next_multiple_of(PAGE)
    }
}

impl Header {
    /// Of what may be the first page of a record. It is not checked.
    pub fn of(page: &[u8]) -> Self {
        let words = page[..HEADER].as_chunks().0;
        let [number, rest] = [words[1], words[2]].map(u64::from_le_bytes);
        let length = (rest & ((1 << LENGTH_BITS) - 1)) as usize;
        Self { number: number & !SPARE, length, link: (rest >> LENGTH_BITS) as u16 }
    }

    pub fn size(&self, layout: Layout) -> usize {
        layout.size(self.length)
    }
}

impl Frame {
    /// `seed` is the layout's.
    pub fn fill(&mut self, number: u64, link: u16, body: &[u8], seed: u64) {
        self.0.clear();
        for word in [0, number, body.len() as u64 | u64::from(link) << LENGTH_BITS] {
            self.0.extend_from_slice(&word.to_le_bytes());
        }
        self.0.extend_from_slice(body);
        let checksum = xxh3_64_with_seed(&self.0[8..], seed);
        self.0[..8].copy_from_slice(&checksum.to_le_bytes());
    }

    /// Becomes the frame that `pages` begin with. Returns whether that is sound.
    pub fn read(&mut self, pages: &[u8], layout: Layout, store: u64) -> bool {
        let length = HEADER + Header::of(pages).length;
        self.0.clear();
        match layout {
            Layout::Guarded => sectors(pages).for_each(|it| self.0.extend_from_slice(&it[..SHARE])),
            Layout::Plain | Layout::Spare => self.0.extend_from_slice(pages),
        }
        self.0.truncate(length);
        self.0.len() == length && checked::unwrap(&self.0, layout.seed(store)).is_some()
    }

    /// Fills `pages` with what is to be written at `offset`.
    pub fn lay_out(&self, pages: &mut Vec<u8>, layout: Layout, store: u64, offset: usize) {
        pages.clear();
        pages.resize(self.header().size(layout), 0);
        if layout != Layout::Guarded {
            return pages[..self.0.len()].copy_from_slice(&self.0);
        }
        let (parity, others) = pages.as_chunks_mut::<SECTOR>().0.split_last_mut().expect("a page");
        for (sector, share) in others.iter_mut().zip(self.0.chunks(SHARE)) {
            sector[..share.len()].copy_from_slice(share);
            xor(parity, sector);
        }
        stamp(pages, self.header().number, store, offset);
    }

    pub fn header(&self) -> Header {
        Header::of(&self.0)
    }

    pub fn checksum(&self) -> [u8; 8] {
        *self.0.first_chunk().expect("it has a header")
    }

    pub fn body(&self) -> &[u8] {
        &self.0[HEADER..]
    }
}

/// A page that is ready for any record after `number`.
pub fn blank(number: u64, store: u64, offset: usize) -> [u8; PAGE] {
    let mut page = [0; PAGE];
    stamp(&mut page, number, store, offset);
    page
}

/// Whether a record that is torn on this page is sure to look torn. A blank page that a start finds may be only in
/// the kernel's cache, after a failed fsync.
pub fn is_ready(page: &[u8], store: u64, offset: usize) -> bool {
    page[..HEADER] != [0; HEADER] && numbers(page, store, offset).all(|it| it.is_some())
}

impl Remnant {
    /// `next_page` gives the file's pages from `offset` on.
    pub fn of<E>(
        due: u64,
        store: u64,
        offset: usize,
        mut next_page: impl FnMut() -> Result<Option<[u8; PAGE]>, E>,
    ) -> Result<Self, E> {
        let (mut pages, mut parity, mut frame) = (Vec::new(), [0; SECTOR], Frame::default());
        let (mut lacking, mut is_unwritten) = (Vec::new(), false);
        while let Some(page) = next_page()? {
            for (sector, number) in sectors(&page).zip(numbers(&page, store, offset + pages.len()))
            {
                if number == Some(due as u32) {
                    xor(&mut parity, sector);
                } else {
                    lacking.push(pages.len());
                    is_unwritten |= number.is_some();
                }
                pages.extend_from_slice(sector);
            }
            match lacking[..] {
                [] => {}
                [at] => {
                    pages[at..][..SECTOR].copy_from_slice(&parity);
                    let header = Header::of(&pages);
                    if (header.number, header.size(Layout::Guarded)) == (due, pages.len())
                        && frame.read(&pages, Layout::Guarded, store)
                    {
                        return Ok(Self::Mended(frame));
                    }
                }
                _ => return Ok(if is_unwritten { Self::Torn } else { Self::Damaged }),
            }
        }
        // A record is written only once the disk has a page behind it.
        Ok(Self::Damaged)
    }
}

fn sectors(pages: &[u8]) -> impl Iterator<Item = &[u8; SECTOR]> {
    pages.as_chunks().0.iter()
}

fn xor(sum: &mut [u8; SECTOR], sector: &[u8; SECTOR]) {
    sum.iter_mut().zip(sector).for_each(|(sum, byte)| *sum ^= byte);
}

fn checksum(sector: &[u8; SECTOR], store: u64, offset: usize) -> [u8; 4] {
    (xxh3_64_with_seed(&sector[..SECTOR - 4], store ^ offset as u64) as u32).to_le_bytes()
}

fn stamp(pages: &mut [u8], number: u64, store: u64, offset: usize) {
    for (sector, offset) in pages.as_chunks_mut().0.iter_mut().zip((offset..).step_by(SECTOR)) {
        let sector: &mut [u8; SECTOR] = sector;
        sector[SHARE..][..4].copy_from_slice(&(number as u32).to_le_bytes());
        let checksum = checksum(sector, store, offset);
        sector[SHARE + 4..].copy_from_slice(&checksum);
    }
}

/// The low half of the record's number in each sector, or `None` where that is not sound.
fn numbers(pages: &[u8], store: u64, offset: usize) -> impl Iterator<Item = Option<u32>> {
    sectors(pages).zip((offset..).step_by(SECTOR)).map(move |(sector, offset)| {
        let trailer = sector[SHARE..].as_chunks().0;
        (trailer[1] == checksum(sector, store, offset)).then(|| u32::from_le_bytes(trailer[0]))
    })
}
