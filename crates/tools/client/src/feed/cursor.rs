//! Where a subscription has got to, as text: `RUN-PLAN-PLACE`.
//!
//! For one stream by its name, the place is a [`Bookmark`]. For any other it has each signal's next tick, and one
//! checksum of what the client has seen last. It lists no names but those that the plan lacks, since the request has them.

use crate::Error;
use crate::signal::Key;
use crate::timeline::Side;
use crate::watch::Bookmark;
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD as BASE64};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The places of more signals than this are compressed.
const PLAIN_SIGNALS: usize = 64;
const MOST_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The plan's identity and number. A bare tick has none.
    pub(super) plan: Option<(u64, usize)>,
    pub(super) place: Places,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Places {
    One(Bookmark),
    Many(Many),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Many {
    /// The [`fingerprint`] of the plan's signals that the request names.
    pub names: u32,
    /// The sum of a hash of each signal's last value, with the pedigree of an output's.
    pub check: u32,
    /// For each of those, the step from the tick before it, times four, plus the state.
    steps: Vec<i64>,
    /// The open signals that are not among those.
    pub others: Vec<(Side, String, Place)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Place {
    pub next: u64,
    pub state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum State {
    Unseen,
    /// The client has the tick before.
    Seen,
    /// It has been told that the signal ends there.
    Stopped,
    /// It is to begin at the latest tick, once the recorders say which that is.
    Unplaced,
}

pub(super) fn fingerprint<'a>(signals: impl Iterator<Item = Key<'a>>) -> u32 {
    signals.fold(0, |hash, (side, name)| xxh3_64_with_seed(name.as_bytes(), hash ^ side as u64))
        as u32
}

impl Many {
    pub fn new(
        (names, check): (u32, u32),
        places: impl Iterator<Item = Place>,
        others: Vec<(Side, String, Place)>,
    ) -> Self {
        let step = |last: &mut i64, it: Place| {
            // No run gets this far, but a client may ask for any tick.
            let next = it.next.min(1 << 60) as i64;
            Some((next - std::mem::replace(last, next)) * 4 + it.state as i64)
        };
        Self { names, check, steps: places.scan(0, step).collect(), others }
    }

    pub fn places(&self) -> Option<Vec<Place>> {
        let mut next = 0u64;
        let place = |step: &i64| {
            next = next.checked_add_signed(step >> 2)?;
            let state =
                [State::Unseen, State::Seen, State::Stopped, State::Unplaced][(step & 3) as usize];
            Some(Place { next, state })
        };
        self.steps.iter().map(place).collect()
    }

    fn parse(text: &str) -> Option<Self> {
        let (form, text) = text.split_at_checked(1)?;
        let bytes = BASE64.decode(text).ok()?;
        let bytes = match form {
            "m" => bytes,
            "z" => zstd::bulk::decompress(&bytes, MOST_BYTES).ok()?,
            _ => return None,
        };
        let many: Self = postcard::from_bytes(&bytes).ok()?;
        let mut all = many.places()?.into_iter().chain(many.others.iter().map(|it| it.2));
        all.all(|it| it.next > 0 || it.state != State::Seen).then(|| many.clone())
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.plan.iter().try_for_each(|(plan, number)| write!(f, "{plan:016x}-{number}-"))?;
        let many = match &self.place {
            Places::One(bookmark) => return bookmark.fmt(f),
            Places::Many(many) => many,
        };
        let bytes = postcard::to_stdvec(many).expect("a vector has room");
        if many.steps.len() + many.others.len() <= PLAIN_SIGNALS {
            return write!(f, "m{}", BASE64.encode(bytes));
        }
        write!(f, "z{}", BASE64.encode(zstd::bulk::compress(&bytes, 1).or(Err(fmt::Error))?))
    }
}

impl FromStr for Cursor {
    type Err = Error;

    /// A bare tick stands for one stream of this run, of which the client has that tick.
    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (plan, place) = match Vec::from_iter(text.splitn(3, '-'))[..] {
                [plan, number, place] => {
                    (Some((u64::from_str_radix(plan, 16).ok()?, number.parse().ok()?)), place)
                }
                _ => (None, text),
            };
            let bare = || place.parse::<u64>().ok()?.checked_add(1).map(Bookmark::before);
            let one = place.parse().ok().or_else(bare).map(Places::One);
            Some(Self {
                plan,
                place: one.or_else(|| plan.and(Many::parse(place)).map(Places::Many))?,
            })
        };
        parse().ok_or_else(|| Error::Cursor(format!("`{text:.200}` is no event's id")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_cursor_is_read_back_and_a_damaged_one_ends_no_process(
            places in prop::collection::vec((1..1u64 << 50, 0..3usize), 0..130),
            (at, byte) in (any::<prop::sample::Index>(), 32..127u8),
        ) {
            let place = |(next, state): (_, usize)| Place { next, state: [State::Unseen, State::Seen, State::Stopped][state] };
            let places = Vec::from_iter(places.into_iter().map(place));
            let many = Many::new((1, 2), places.iter().copied(), vec![(Side::Inputs, "x".into(), place((5, 1)))]);
            prop_assert_eq!(many.places(), Some(places));
            let cursor = Cursor { plan: Some((7, 1)), place: Places::Many(many) };
            let mut text = cursor.to_string().into_bytes();
            prop_assert_eq!(str::from_utf8(&text).unwrap().parse().ok(), Some(cursor));
            *at.get_mut(&mut text) = byte;
            let _ = str::from_utf8(&text).unwrap().parse::<Cursor>();
        }
    }
}
