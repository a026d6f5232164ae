//! The writes to one head that its device may still carry out, after later ones.
//!
//! A write is *in doubt* unless the device has answered that very request in time. So is whatever another
//! gateway sent before this one took the head. A doubt lasts until the write has left its socket, and then
//! for as long as the device may take. Until then, no write of another value is the last word.

use std::time::Duration;

/// At most one for each value.
#[derive(Default)]
pub struct Doubts(Vec<Doubt>);

struct Doubt {
    write: Write,
    /// When it was sent, or if it `has_left`, a time by which it had.
    since: Duration,
    has_left: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Write {
    /// Some or all of what the head shows for this value.
    Of(u64),
    /// A coil's state between two values.
    Between,
    /// Another gateway's, of any value.
    Foreign,
}

/// What a link knows of the requests that it has sent.
#[derive(Clone, Copy)]
pub struct Delivery {
    /// None that was sent before this time is still in a socket.
    pub flushed: Duration,
    /// For how long after that the device may carry one out.
    pub takes: Duration,
}

impl Doubts {
    pub fn add(&mut self, write: Write, sent_by: Duration) {
        self.0.retain(|it| it.write != write);
        self.0.push(Doubt { write, since: sent_by, has_left: false });
    }

    /// Those that could take this value off the head.
    pub fn against(&self, value: Option<u64>) -> impl Iterator<Item = Write> {
        self.0.iter().map(|it| it.write).filter(move |&it| Some(it) != value.map(Write::Of))
    }

    /// Drops those that are over. Returns whether one of them may have taken this value off the head.
    pub fn end(&mut self, value: Option<u64>, delivery: Delivery, now: Duration) -> bool {
        let before = self.against(value).count();
        self.0.retain_mut(|doubt| {
            if !doubt.has_left && doubt.since < delivery.flushed {
                (doubt.since, doubt.has_left) = (delivery.flushed, true);
            }
            !doubt.has_left || now < doubt.since + delivery.takes
        });
        self.against(value).count() < before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_doubt_outlasts_its_socket_and_lost_writes_of_the_next_value_do_not_prolong_it() {
        let (ms, mut doubts) = (Duration::from_millis, Doubts::default());
        doubts.add(Write::Of(1), ms(10));
        for (flushed, now, is_over) in [(5, 900, false), (900, 1_149, false), (1_149, 1_150, true)]
        {
            doubts.add(Write::Of(0), ms(now));
            let delivery = Delivery { flushed: ms(flushed), takes: ms(250) };
            assert_eq!(doubts.end(Some(0), delivery, ms(now)), is_over);
        }
        assert_eq!([0, 1].map(|value| doubts.against(Some(value)).count()), [0, 1]);
    }
}
