//! The boolean outputs that the user has declared to be alarms.

use super::patterns::{unknown, unmatched};
use crate::Error;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;
use trace::{Column, Kind, Row};

const MOST_CHARACTERS: usize = 200;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarms {
    /// By pattern. The longest that names an output counts.
    rows: BTreeMap<String, Alarm>,
    /// The names of the present model's alarms, by their numbers, which is all that a recorder's host knows of them.
    streams: BTreeMap<u32, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    /// One of [`Alarm::SEVERITIES`].
    pub severity: String,
    pub text: String,
}

impl Alarm {
    /// The least first.
    pub const SEVERITIES: [&str; 4] = ["low", "medium", "high", "critical"];
}

impl Alarms {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// The name and the declaration of the output with this number.
    pub fn of_stream(&self, stream: u32) -> Option<(&str, &Alarm)> {
        let name = self.streams.get(&stream)?;
        Some((name, self.row(name)?.1))
    }

    pub fn all(&self) -> impl Iterator<Item = (&str, &Alarm)> {
        self.streams.keys().filter_map(|&it| self.of_stream(it))
    }

    fn row(&self, name: &str) -> Option<(&String, &Alarm)> {
        trace::patterns_of(name).find_map(|pattern| self.rows.get_key_value(&pattern))
    }

    /// From a file with the header `signal,severity,text`. Rows for signals that are only `elsewhere`, in other
    /// areas, are left out.
    pub fn read(
        (path, elsewhere): (&Path, &dyn Fn(&str) -> bool),
        outputs: &[&Column],
    ) -> Result<Self, Error> {
        let refuse = |line, cause| Error::Refused(format!("{}:{line}: {cause}", path.display()));
        let sheet = trace::open_sheet(path, ["signal", "severity", "text"], 3)?;
        let severity_in =
            |cell: &str| Alarm::SEVERITIES.into_iter().find(|it| it.eq_ignore_ascii_case(cell));
        if let Some(row) = sheet.title.iter().find(|it| severity_in(&it.cells[1]).is_some()) {
            return Err(row.above_header(path).into());
        }
        let (mut this, mut lines) = (Self::default(), BTreeMap::new());
        for Row { line, cells: [signal, severity, text], .. } in sheet.rows {
            // A cell may have line breaks, and the text goes into lines of `status` and `events`.
            let words = text.split(|it: char| it.is_whitespace() || it.is_control());
            let text = Vec::from_iter(words.filter(|it| !it.is_empty())).join(" ");
            let Some(severity) = severity_in(&severity) else {
                let (given, known) = (trace::excerpt(&severity), Alarm::SEVERITIES.join(", "));
                return Err(refuse(line, format!("the severity `{given}` is none of {known}")));
            };
            if signal.is_empty() {
                return Err(refuse(line, "column `signal` is empty".into()));
            } else if !(1..=MOST_CHARACTERS).contains(&text.chars().count()) {
                return Err(refuse(
                    line,
                    format!("column `text` needs 1 to {MOST_CHARACTERS} characters"),
                ));
            } else if elsewhere(&signal) {
                continue;
            }
            let (alarm, first) = (
                Alarm { severity: severity.into(), text },
                *lines.entry(signal.clone()).or_insert(line),
            );
            if *this.rows.entry(signal.clone()).or_insert_with(|| alarm.clone()) != alarm {
                let signal = trace::excerpt(&signal);
                return Err(refuse(line, format!("`{signal}` has another row on line {first}")));
            }
        }
        this.bound(outputs).map_err(|(pattern, cause)| refuse(lines[&pattern], cause))
    }

    /// The same rows for another model. One that no longer fits is refused, since its alarm would silently go.
    pub fn kept_for(self, outputs: &[&Column]) -> Result<Self, Error> {
        self.bound(outputs).map_err(|(_, cause)| {
            Error::Refused(format!(
                "the declared alarms no longer fit: {cause}. Give --alarms with the new list"
            ))
        })
    }

    /// Gives the pattern that is at fault, and why.
    fn bound(mut self, outputs: &[&Column]) -> Result<Self, (String, String)> {
        if let Some(pattern) = unmatched(self.rows.keys(), outputs) {
            return Err((pattern.clone(), unknown("output", pattern, outputs)));
        }
        self.streams.clear();
        for (stream, Column { name, kind }) in
            (0..).zip(outputs).take_while(|_| !self.rows.is_empty())
        {
            match trace::patterns_of(name).find(|it| self.rows.contains_key(it)) {
                Some(pattern) if *kind != Kind::Bool => {
                    return Err((
                        pattern,
                        format!("`{name}` is no bool, so it cannot be an alarm"),
                    ));
                }
                Some(_) => drop(self.streams.insert(stream, name.clone())),
                None => {}
            }
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(rows: &str) -> Result<Alarms, String> {
        let column = |(name, kind): (&str, _)| Column { name: name.into(), kind };
        let outputs = [("n", Kind::INT), ("jam_1", Kind::Bool), ("jam_2", Kind::Bool)].map(column);
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, rows).unwrap();
        Alarms::read((file.path(), &|it| it == "far"), &outputs.each_ref())
            .map_err(|it| it.to_string())
    }

    #[test]
    fn a_sheet_as_people_save_it_gives_each_output_its_longest_row() {
        let rows = "\u{feff}Signal;Severity;Text\r\njam_*;High;\"Points\r\njammed\"\r\njam_2;low;a, b\r\nfar;low;x\r\n";
        let alarms = read(rows).unwrap();
        let all = Vec::from_iter(alarms.all().map(|(name, it)| (name, &*it.severity, &*it.text)));
        assert_eq!(all, [("jam_1", "high", "Points jammed"), ("jam_2", "low", "a, b")]);
        assert_eq!(alarms.of_stream(2).unwrap().0, "jam_2");
        assert!(alarms.kept_for(&[]).unwrap_err().to_string().contains("Give --alarms"));
    }

    #[test]
    fn a_bad_row_is_refused_with_its_line() {
        for (row, cause) in [
            ("jam_3,low,x", "no output `jam_3`"),
            ("n,low,x", "`n` is no bool"),
            ("jam_2,grave,x", "none of low, medium"),
            ("jam_2,low,", "needs 1 to 200"),
            ("jam_1,high,x", "another row on line 2"),
        ] {
            let refusal = read(&format!("signal,severity,text\njam_1,low,x\n{row}\n")).unwrap_err();
            assert!(refusal.contains(":3: ") && refusal.contains(cause), "{refusal}");
        }
    }
}
