//! The streams that a driver listens to, and what it writes to their lamps.
//!
//! A program asks with [`Driver::due`], or is told by [`Driver::poll`].

use crate::catalogue::Signal;
use crate::driver::{both, each};
use crate::{Driver, Error, Tenure};
use std::hash::Hash;
use std::time::Duration;

/// An output stream, for the driver that gave it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Stream(pub(crate) usize);

/// What a lamp may show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    /// A saved value. By [`since_boot`](crate::since_boot), no reading that it shows was taken before `born`, and it is
    /// too old from `until`.
    Live { tick: u64, bits: u64, born: Duration, until: Duration },
    /// The declared safe value, since the stream has none that is young enough.
    Safe(u64),
    /// The same, for a stream with no safe value.
    Stale,
}

impl Output {
    pub fn bits(self) -> Option<u64> {
        match self {
            Self::Live { bits, .. } | Self::Safe(bits) => Some(bits),
            Self::Stale => None,
        }
    }
}

/// What a program is told of a stream.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct News {
    pub stream: Stream,
    /// What to write, if anything.
    pub output: Option<Output>,
    /// Whether to leave the lamp alone after that.
    pub stands_by: bool,
}

impl Driver {
    pub fn has_stream(&self, name: &str) -> bool {
        self.a.has_stream(name)
    }

    /// Starts to follow the stream with exactly this name.
    pub fn listen(&mut self, name: &str) -> Result<Stream, Error> {
        both!(self.listen(name))
    }

    /// Starts to follow the streams that a pattern stands for, as in [`Self::inputs`].
    pub fn listen_to_all(&mut self, pattern: &str) -> Result<Vec<Stream>, Error> {
        both!(self.listen_to_all(pattern))
    }

    /// For a driver whose values reach no lamp, before it listens. No other then counts on it.
    pub fn only_watch(&mut self) {
        each!(self.only_watch());
    }

    /// Names one of the places that show the stream. Only drivers that name the same places take its lamp over.
    /// Beside one instance of a pair, a lamp needs a name before it is first sampled.
    pub fn wire(&mut self, stream: Stream, place: impl Hash) -> Result<(), Error> {
        both!(self.wire(stream, &place))
    }

    /// For the parts of one lamp. A tick of any of these streams is then taken in only with that tick of
    /// all the others, and is as old as the oldest. Streams that could drift apart for good are refused.
    /// `is_scanned` names the inputs that this program reads, each record's in one scan.
    pub fn tie(
        &mut self,
        streams: &[Stream],
        is_scanned: impl Fn(&str) -> bool,
    ) -> Result<(), Error> {
        both!(self.tie(streams, &is_scanned))
    }

    /// Whether it is not live although a stream of its tie has a young value.
    pub fn is_held_by_tie(&self, stream: Stream) -> bool {
        each!(self.is_held_by_tie(stream)).contains(&true)
    }

    /// The run's `--max-age-ms`.
    pub fn max_age(&self) -> Duration {
        self.a.max_age().min(self.b.max_age())
    }

    /// Takes in what the controllers have saved.
    pub fn sample(&mut self) -> Result<(), Error> {
        both!(self.sample()).and_then(|()| self.check_library())
    }

    /// What to write to the stream's lamp now, as of the last [`Self::sample`]. None means that the
    /// lamp must be left alone, as while the other host drives it. A value that would be too old
    /// before it can be replaced, `margin` from now, gives way to the safe one.
    pub fn due(&mut self, stream: Stream, margin: Duration) -> Option<Output> {
        let outputs = each!(self.due(stream, margin));
        self.agreed(outputs.map(Ok))
            .unwrap_or_else(|_| outputs[0].or(outputs[1]).map(|_| self.fallback(stream)))
    }

    /// For a device with a watchdog, which only the leader's host writes.
    pub fn tenure(&self, stream: Stream) -> Tenure {
        let [a, b] = each!(self.tenure(stream));
        self.note_agreement(a == b);
        a
    }

    /// How many starts of the controllers it has joined. Each may alter the age limit, and bring or take signals.
    pub fn starts(&self) -> u64 {
        self.a.starts().max(self.b.starts())
    }

    /// Says that the lamp shows what was [due](Self::due). Until then that stays due, and the other
    /// host's driver does not count on this one.
    pub fn acknowledge(&mut self, stream: Stream, output: Output) -> Result<(), Error> {
        each!(self.acknowledge(stream, output));
        Ok(())
    }

    /// Lets the other host count on all that the program has been [told](Self::tell).
    pub(crate) fn report_told(&mut self) {
        each!(self.report_told());
    }

    /// While its program takes no values, this driver must count as absent, so that a standby takes over.
    pub(crate) fn withhold_pulse(&mut self, is_withheld: bool) {
        each!(self.withhold_pulse(is_withheld));
    }

    /// Joins any new start of the host, as every scan and sample does.
    pub(crate) fn review(&mut self) -> Result<(), Error> {
        both!(self.review())
    }

    /// For a driver that ends: the safe value is [due](Self::due) on each lamp that is its own.
    pub fn put_out(&mut self) {
        each!(self.put_out());
    }

    /// [`Self::sample`], for a program that writes whatever it is told. `hear` gets each new value
    /// that is young enough, and once, as soon as a stream's last such value is too old, what stands
    /// in for it, which is repeated for a while after a takeover. It gets nothing for a lamp that the other host drives.
    pub fn poll(&mut self, mut hear: impl FnMut(Stream, Output)) -> Result<(), Error> {
        for [a, b] in self.tell()? {
            if let News { stream, output: Some(output), stands_by: false } =
                self.agreed([Ok(a), Ok(b)])?
            {
                hear(stream, output);
            }
        }
        self.report_told();
        Ok(())
    }

    /// What a lamp may show at this moment, of the values that have been taken in.
    pub fn output(&self, stream: Stream) -> Output {
        self.agreed(each!(self.output(stream)).map(Ok)).unwrap_or_else(|_| self.fallback(stream))
    }

    /// Whether the stream's lamp must be left alone, as of the last [`Self::poll`].
    pub fn stands_by(&self, stream: Stream) -> bool {
        self.a.stands_by(stream) && self.b.stands_by(stream)
    }

    /// The last word on a stream, after [`Self::put_out`]. It `is_owed` a value if one that it was told is lost.
    pub(crate) fn farewell(&mut self, stream: Stream, is_owed: bool) -> News {
        match each!(self.farewell(stream, is_owed)) {
            [a, b] if a == b => a,
            _ => News { stream, output: Some(self.fallback(stream)), stands_by: false },
        }
    }

    /// Each channel's copy of each piece of news.
    pub(crate) fn tell(&mut self) -> Result<impl Iterator<Item = [News; 2]> + use<>, Error> {
        self.soundness()?;
        let [a, b] = each!(self.tell());
        self.note_agreement(a.as_ref().ok() == b.as_ref().ok());
        self.check_library()?;
        Ok(a?.into_iter().zip(b?).map(<[_; 2]>::from))
    }

    /// Channels that differ about the safe value have none.
    fn fallback(&self, stream: Stream) -> Output {
        let [a, b] = self.names().map(|it| fallback(it.stream_signal(stream)));
        self.note_agreement(a == b);
        if a == b { a } else { Output::Stale }
    }
}

pub(crate) fn fallback(signal: &Signal) -> Output {
    signal.safe.map_or(Output::Stale, Output::Safe)
}
