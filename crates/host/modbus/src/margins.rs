//! Whether a lamp's planned age leaves time for its device, and for a takeover besides.

use crate::lamps::HYSTERESIS;
use std::time::Duration;

/// A lamp with this much to spare is promised to outlast a restart or a takeover.
const TAKEOVER: Duration = Duration::from_millis(200);

pub struct Times {
    /// The lamp's planned age, and the limit on that.
    pub age: Duration,
    pub max_age: Duration,
    /// How long before its limit the lamp falls, and the part of that which is for one slow answer.
    pub margin: Duration,
    pub answer: Duration,
}

pub enum Verdict {
    Enough,
    /// The lamp is lit in calm running.
    Short(String),
    Refused(String),
}

impl Times {
    /// An `answer_ms` that the map `has_stated` may not take a takeover's time. The default one does so
    /// for every lamp at the default limit, and to fall early is safe.
    pub fn judge(self, name: &str, has_stated: bool) -> Verdict {
        let [age, limit, margin, answer, takeover] =
            [self.age.max(HYSTERESIS), self.max_age, self.margin, self.answer, TAKEOVER]
                .map(|it| it.as_millis());
        let enough = age + takeover + margin;
        let most = (limit + answer).saturating_sub(enough);
        let cause = |when| {
            let other =
                format!(", or give an `answer_ms` of up to {most} if the device is never slower");
            format!(
                "`{name}` may fall to its safe value {when}: it gets {age} ms old, and must fall {margin} ms \
                 early, since an answer may take {answer} ms. Raise --max-age-ms from {limit} to {enough}{}",
                if most > 0 { &other } else { "" }
            )
        };
        if enough <= limit {
            return Verdict::Enough;
        }
        let is_calm_fall = age + margin >= limit;
        let is_never_lit = self.margin + HYSTERESIS >= self.max_age;
        let is_refused = is_never_lit || has_stated && (is_calm_fall || most > 0);
        let verdict = if is_refused { Verdict::Refused } else { Verdict::Short };
        verdict(cause(if is_calm_fall { "with no fault" } else { "at a takeover" }))
    }
}
