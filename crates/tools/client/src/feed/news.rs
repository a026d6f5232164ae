//! What a subscription gives.

use super::{Model, Sample, Subscription};
use crate::watch::Form;
use crate::watch::lines::{self, Remark};
use std::sync::Arc;
use std::time::Duration;
use trace::Kind;

/// `signal` is a number for [`Subscription::signal`]. All but the last two are as in [`crate::watch::Event`].
#[derive(Clone)]
pub enum News {
    Value {
        signal: u32,
        kind: Kind,
        sample: Sample,
    },
    Stalled {
        signal: u32,
        tick: u64,
    },
    Resumed {
        signal: u32,
        tick: u64,
        after: Duration,
    },
    Stopped {
        signal: u32,
        tick: u64,
        cause: String,
    },
    Uncompared {
        signal: u32,
        tick: u64,
        to: u64,
    },
    /// From this tick on, values are over the request's limit on their age, or within it.
    Aged {
        signal: u32,
        tick: u64,
        is_old: bool,
    },
    /// Another plan has taken over. The subscription takes in those of its signals that the request names, unless
    /// it has had one in a type that does not go on. Values of the earlier plan may still follow.
    Model(Arc<Model>),
}

impl Subscription {
    /// Adds the line that `watch` would print, if there is one.
    pub fn write(&self, news: &News, line: &mut String, form: Form) {
        let (signal, tick, remark) = match *news {
            News::Value { signal, ref kind, ref sample } => {
                let signal = self.signal(signal);
                return lines::value(line, (signal.side, &signal.column.name, kind), sample, form);
            }
            News::Stalled { signal, tick } => (signal, tick, Remark::Stalled),
            News::Resumed { signal, tick, after } => (signal, tick, Remark::Resumed(after)),
            News::Stopped { signal, tick, ref cause } => (signal, tick, Remark::Stopped(cause)),
            News::Uncompared { signal, tick, to } => (signal, tick, Remark::Uncompared(to)),
            News::Aged { signal, tick, is_old } => (signal, tick, Remark::Aged(is_old)),
            News::Model(_) => return,
        };
        remark.write(line, &self.signal(signal).column.name, tick, form);
    }
}
