//! One line as a scan: `{"@taken_ms": 9120378, "track_17": true, "train_3.speed": 12, "train_4": {"speed": 9}}`.

use super::readback::{has_parts, is_parsed, is_string};
use crate::Input;
use crate::clock::Moment;
use crate::driver::{Names, Readings};
use crate::tape::keep_apart;
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use std::borrow::Cow;
use std::fmt;
use std::time::Duration;

/// The key of a line's time. No input can have such a name.
pub const TAKEN: &str = "@taken_ms";
const REMEDY: &str =
    "read CLOCK_BOOTTIME before the sensors, and give its milliseconds, rounded down";
/// Deeper than any type, and shallow enough that parsing each level again stays cheap.
const MAX_DEPTH: usize = 32;

#[derive(Default)]
pub struct Parser {
    scan: Readings,
    named: Vec<Input>,
    /// The latest time that a line has had.
    latest: Duration,
}

impl Parser {
    /// Gives the whole scan, or the first thing that is wrong with it. The line was read before that `moment`.
    pub fn parse<const CHANNEL: u8>(
        &mut self,
        names: &dyn Names,
        line: Result<&[u8], String>,
        moment: Moment,
    ) -> Result<&Readings, String> {
        keep_apart::<CHANNEL>();
        self.scan.values.clear();
        self.named.clear();
        let mut time = None;
        for (Name(name), it) in &members::<CHANNEL>(line?)? {
            if name != TAKEN {
                self.add::<CHANNEL>(names, name, it.get(), 0)?;
            } else if time.replace(it.get()).is_some() {
                return Err(format!("`{TAKEN}` is named twice"));
            }
        }
        self.scan.taken = self.date::<CHANNEL>(time, moment)?;
        self.named.sort_unstable();
        match self.named.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => {
                Err(format!("`{}` is named twice", names.input_signal(pair[0]).column.name))
            }
            None => Ok(&self.scan),
        }
    }

    fn date<const CHANNEL: u8>(
        &mut self,
        json: Option<&str>,
        moment: Moment,
    ) -> Result<Duration, String> {
        keep_apart::<CHANNEL>();
        let json = json.ok_or_else(|| format!("it has no `{TAKEN}`: {REMEDY}"))?;
        let fault =
            |what: String| format!("`{TAKEN}` is {}, {what}: {REMEDY}", trace::excerpt(json));
        let time = milliseconds(json).ok_or_else(|| fault("which is no plain number".into()))?;
        let Some(taken) = moment.of_past(time) else {
            return Err(fault(format!("and the clock is only at {}", moment.boottime.as_millis())));
        };
        if time < self.latest {
            return Err(fault(format!(
                "and an earlier line had {}",
                self.latest.as_micros() as f64 / 1e3
            )));
        }
        self.latest = time;
        Ok(taken)
    }

    fn add<const CHANNEL: u8>(
        &mut self,
        names: &dyn Names,
        name: &str,
        json: &str,
        depth: usize,
    ) -> Result<(), String> {
        keep_apart::<CHANNEL>();
        let parts: Vec<(String, &RawValue)> = match json.as_bytes()[0] {
            b'{' if depth < MAX_DEPTH => {
                let members = members::<CHANNEL>(json.as_bytes())?;
                members.into_iter().map(|(Name(part), it)| (format!("{name}.{part}"), it)).collect()
            }
            b'[' if depth < MAX_DEPTH => {
                let items: Vec<&RawValue> = serde_json::from_str(json).map_err(malformed)?;
                let parts = items.iter().map(|it| (None, it.get()));
                read_back::<CHANNEL>(|| has_parts(json.as_bytes(), parts))?;
                (0..).zip(items).map(|(index, it)| (format!("{name}[{index}]"), it)).collect()
            }
            _ => Vec::new(),
        };
        if !parts.is_empty() {
            return parts
                .iter()
                .try_for_each(|(name, it)| self.add::<CHANNEL>(names, name, it.get(), depth + 1));
        }
        let input = names.input(name).map_err(|error| error.to_string())?;
        if names.is_dropped(input) {
            return Ok(());
        }
        self.named.push(input);
        let text = match json.starts_with('"') {
            true => serde_json::from_str::<Name>(json).map_err(malformed)?.0,
            false => Cow::Borrowed(json),
        };
        let kind = &names.input_signal(input).column.kind;
        let bits = kind.parse(&text).map_err(|cause| format!("`{name}`: {cause}"))?;
        read_back::<CHANNEL>(|| {
            (!json.starts_with('"') || is_string(json, &text)) && is_parsed(&text, kind, bits)
        })?;
        self.scan.values.push((input, bits));
        Ok(())
    }
}

/// Of digits, perhaps with a fraction. It uses no library, so each channel has its own code for it.
#[inline(always)]
fn milliseconds(json: &str) -> Option<Duration> {
    let (whole, fraction) = json.split_once('.').unwrap_or((json, ""));
    json.bytes().all(|it| it.is_ascii_digit() || it == b'.').then_some(())?;
    let mut digits = whole.bytes().chain(fraction.bytes().chain([b'0'; 3]).take(3));
    let micros =
        digits.try_fold(0u64, |all, it| all.checked_mul(10)?.checked_add((it - b'0').into()));
    Some(Duration::from_micros(micros.unwrap_or(u64::MAX)))
}

fn members<const CHANNEL: u8>(json: &[u8]) -> Result<Vec<(Name<'_>, &RawValue)>, String> {
    keep_apart::<CHANNEL>();
    let Members(members) = serde_json::from_slice(json).map_err(malformed)?;
    let parts = members.iter().map(|(Name(name), it)| (Some(&**name), it.get()));
    read_back::<CHANNEL>(|| has_parts(json, parts)).map(|()| members)
}

/// Channel B refuses what it does not [read back](super::readback), so the channels differ.
#[inline(always)]
fn read_back<const CHANNEL: u8>(is_right: impl FnOnce() -> bool) -> Result<(), String> {
    if CHANNEL == 0 || is_right() { Ok(()) } else { Err(crate::Error::ChannelsDiffer.to_string()) }
}

fn malformed(cause: serde_json::Error) -> String {
    let text = cause.to_string();
    let cause = text.split(" at line ").next().unwrap_or_default();
    format!("it is not a JSON object of names and values: {}", trace::excerpt(cause))
}

/// An object's members in order, so that a name that comes twice is seen.
struct Members<'a>(Vec<(Name<'a>, &'a RawValue)>);

#[derive(serde::Deserialize)]
struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Deserialize<'a> for Members<'a> {
    fn deserialize<D: Deserializer<'a>>(source: D) -> Result<Self, D::Error> {
        source.deserialize_map(Self(Vec::new()))
    }
}

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
