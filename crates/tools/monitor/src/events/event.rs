//! One line of the list.

use serde::Serialize;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Event {
    pub kind: &'static str,
    /// When it began, in Unix milliseconds.
    pub time_ms: u64,
    pub text: String,
    /// In a list of several areas' events.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub area: Option<String>,
    /// Once it is known to have ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub duration_ms: Option<u64>,
    #[serde(skip)]
    pub(super) is_going_on: bool,
    /// Of falls.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<&'static str>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub controllers: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<String>,
    /// Inputs or outputs.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub signals: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tick: Option<u64>,
    /// The name of the bundle that gave a command, was denied, or was revoked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub operator: Option<String>,
    #[serde(flatten)]
    pub alteration: Option<deploy::safety::Alteration>,
    /// Its hash.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
    /// Of the observation with which it began: the host, its boot and the sequence number.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// Its place on the time line.
    #[serde(skip)]
    pub(super) order: (u64, usize),
    /// Of a command that was latched.
    #[serde(skip)]
    pub(super) latch: Option<(String, u64)>,
}

impl Event {
    pub(super) fn new(kind: &'static str, time_ms: u64, text: String) -> Self {
        Self { kind, time_ms, text, order: (time_ms, 0), ..Self::default() }
    }

    pub(super) fn by(self, operator: &Option<String>) -> Self {
        let text = operator.iter().fold(self.text, |text, name| format!("{text}, by {name}"));
        Self { text, operator: operator.clone(), ..self }
    }

    pub(crate) fn local_time(&self) -> impl std::fmt::Display {
        local_time(self.time_ms)
    }
}

pub(crate) fn local_time(unix_ms: u64) -> String {
    let time = jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or_default();
    time.to_zoned_datetime(jiff::tz::TimeZone::system()).strftime("%F %T%.3f").to_string()
}

impl std::fmt::Display for Event {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let area = self.area.as_ref().map(|it| format!("area {it}: ")).unwrap_or_default();
        write!(out, "{} {:<10} {area}{}", self.local_time(), self.kind, self.text)
    }
}

/// Oldest first.
#[derive(Clone, Debug, Default)]
pub struct Events(pub Vec<Event>);

impl Events {
    pub(crate) fn latest_first(&self) -> impl Iterator<Item = &Event> {
        self.0.iter().rev()
    }

    /// The latest first.
    pub(crate) fn takeovers(&self) -> impl Iterator<Item = &Event> {
        self.latest_first().filter(|it| it.kind == "takeover")
    }
}
