//! The alarms of the reference that runs beside the railway: what it has found, and what it has not done.

use crate::survey::Survey;
use deploy::events::Finding;
use std::time::Duration;

/// Long enough for another host's checker to take over.
const LONGEST_IDLE: Duration = Duration::from_secs(60);
/// The three minutes that a recorder needs room for beyond `--keep`.
const SPARE_TICKS: u64 = 9_000;

/// What all checkers have found: the kind of alarm, if it is one, and the text.
fn findings(survey: &Survey) -> impl Iterator<Item = (Option<&'static str>, String)> {
    let mut findings = Vec::new();
    let all = survey.checkers.iter().flat_map(|(_, checking)| &checking.findings);
    all.for_each(|finding| finding.clone().add_to(&mut findings));
    findings.into_iter().map(|Finding { flaw, first_tick, last_tick }| {
        (
            flaw.alarm(),
            flaw.describe(&format!("first at tick {first_tick} and last at {last_tick}")),
        )
    })
}

/// The properties and assertions that the checker has not been able to evaluate, each with the reason.
pub fn unevaluated(survey: &Survey) -> Vec<String> {
    findings(survey).filter(|(alarm, _)| alarm.is_none()).map(|(_, text)| text).collect()
}

pub fn alarms(survey: &Survey, raise: &mut impl FnMut(&'static str, String)) {
    for (alarm, text) in findings(survey) {
        if let Some(kind) = alarm {
            raise(kind, text);
        }
    }
    unchecked(survey).into_iter().for_each(|text| raise("unchecked", text));
    keep_exceeded(survey).into_iter().for_each(|text| raise("keep_exceeded", text));
}

fn unchecked(survey: &Survey) -> Option<String> {
    let idle = survey.checkers.iter().map(|it| it.1.idle).min().filter(|&it| it >= LONGEST_IDLE)?;
    let failure = survey.checkers.iter().find_map(|(host, checking)| {
        Some(format!("on host {host}, {}", checking.failure.as_ref()?))
    });
    Some(format!(
        "the reference has not got through its checks for {} s: {}",
        idle.as_secs(),
        failure.as_deref().unwrap_or("it is paused, or too slow")
    ))
}

/// There is one floor for all streams and inputs, which the slowest holds back.
fn keep_exceeded(survey: &Survey) -> Option<String> {
    let (saved, manifest) = (&survey.saved, &survey.manifest);
    let streams = saved.streams.iter().zip(manifest.streams.iter().map(|it| &it.column));
    let inputs = saved.inputs.iter().zip(manifest.inputs.iter().map(|it| &it.column));
    let counts = streams.chain(inputs).filter_map(|(progress, column)| {
        Some((progress.filter(|it| it.stop.is_none())?.next?, &column.name))
    });
    let ((least, last), (most, first)) = (counts.clone().min()?, counts.max()?);
    (!survey.stopped && most - least > survey.keep_ticks? + SPARE_TICKS).then(|| {
        format!("--keep cannot drop the {} ticks by which {first} is ahead of {last}", most - least)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::diagnosis::tests::healthy;
    use deploy::events::Checking;
    use recorder::api::{Column, Progress};

    fn raised(survey: &Survey) -> Vec<String> {
        let verdict = crate::Status::of(&crate::Diagnosis::of(survey)).to_string();
        let alarms = verdict.lines().filter_map(|line| line.strip_prefix("ALARM"));
        alarms.map(|text| text.trim().to_owned()).collect()
    }

    #[test]
    fn there_is_an_alarm_once_no_checker_gets_through() {
        let checker = |idle, failure: Option<&str>| {
            let failure = failure.map(Into::into);
            ("h1".into(), Checking { idle, failure, ..Checking::default() })
        };
        let mut survey = healthy();
        survey.checkers =
            vec![checker(2 * LONGEST_IDLE, Some("no file")), checker(LONGEST_IDLE / 2, None)];
        assert!(raised(&survey).is_empty());
        survey.checkers[1].1.idle = LONGEST_IDLE;
        let text = "the reference has not got through its checks for 60 s: on host h1, no file";
        assert_eq!(raised(&survey), [text]);
    }

    #[test]
    fn there_is_an_alarm_once_a_region_holds_far_more_than_it_is_to_keep() {
        let mut survey = healthy();
        for (stream, next) in [(0, Some(100)), (1, Some(20_100))] {
            let column = Column::Output(stream);
            let progress =
                Progress { column, first: 0, next, stored: None, last_ms: None, stop: None };
            survey.saved.streams[stream as usize] = Some(progress);
        }
        assert!(raised(&survey).is_empty());
        survey.keep_ticks = Some(20_000);
        assert!(raised(&survey).is_empty());
        survey.keep_ticks = Some(500);
        assert_eq!(
            raised(&survey),
            ["--keep cannot drop the 20000 ticks by which s1 is ahead of s0"]
        );
        let column = Column::Input(0);
        survey.saved.inputs[0] = Some(Progress {
            column,
            first: 0,
            next: Some(0),
            stored: None,
            last_ms: None,
            stop: None,
        });
        assert_eq!(
            raised(&survey),
            ["--keep cannot drop the 20100 ticks by which s1 is ahead of track"]
        );
    }
}
