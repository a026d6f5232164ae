//! Deletes pages for `--keep`. A page's age is the time for which supervisors have run since it last grew.
//!
//! No wall clock enters that, so a page is never deleted early, and a time in which the host was off does not count.

use deploy::Error;
use deploy::events::{Logbook, Page};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// However short `--keep` is.
const LEAST_KEPT: Duration = Duration::from_secs(24 * 60 * 60);

pub struct Ages {
    logbook: Logbook,
    pages: BTreeMap<Page, Age>,
}

#[derive(Clone, Copy)]
struct Age {
    /// The age holds only while the page has this length.
    length: u64,
    age: Duration,
    as_of: Instant,
}

impl Ages {
    /// If their file is lost, all pages count as new.
    pub fn open(logbook: Logbook, as_of: Instant) -> Self {
        let text = std::fs::read(logbook.ages_file()).unwrap_or_default();
        let stored: Vec<_> = serde_json::from_slice(&text).unwrap_or_default();
        let pages =
            stored.into_iter().map(|(page, length, age)| (page, Age { length, age, as_of }));
        Self { logbook, pages: pages.collect() }
    }

    pub fn of(&self, page: Page) -> Duration {
        let known = self.pages.get(&page).filter(|it| it.length == self.logbook.length(page));
        known.map_or(Duration::ZERO, |it| it.age)
    }

    /// As [`Logbook::merge`]. A copy brings its age, or else keepers would give each other an old page for ever.
    pub fn merge(
        &mut self,
        page: Page,
        text: &[u8],
        age: Duration,
        as_of: Instant,
    ) -> Result<Vec<u8>, Error> {
        let age = if self.logbook.length(page) == 0 { age } else { age.min(self.of(page)) };
        let new = self.logbook.merge(page, text)?;
        if !new.is_empty() {
            self.pages.insert(page, Age { length: self.logbook.length(page), age, as_of });
        }
        Ok(new)
    }

    pub fn advance(&mut self, now: Instant, keep: Option<Duration>) {
        let age = |(page, length)| {
            let known = self.pages.get(&page).filter(|it| it.length == length);
            let age = known.map_or(Duration::ZERO, |it| it.age.saturating_add(now - it.as_of));
            (page, Age { length, age, as_of: now })
        };
        self.pages = self.logbook.pages().into_iter().map(age).collect();
        let Some(keep) = keep else { return };
        let old = self.pages.extract_if(.., |_, it| it.age > keep.max(LEAST_KEPT));
        old.for_each(|(page, _)| self.logbook.delete(page));
        let stored = Vec::from_iter(self.pages.iter().map(|(page, it)| (page, it.length, it.age)));
        let text = serde_json::to_vec(&stored).expect("it serializes");
        // If that fails, pages are only kept for longer.
        let _ = net::files::write_private(&self.logbook.ages_file(), &text);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use deploy::events::{Fact, Observation};

    const DAY: Duration = LEAST_KEPT;
    const KEEP: Option<Duration> = DAY.checked_mul(30);

    fn line() -> Vec<u8> {
        Observation::lone("north".into(), Fact::Replanned).line()
    }

    #[test]
    fn a_page_goes_by_the_time_run_since_it_last_grew_whatever_its_date() {
        let (dir, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let logbook = Logbook::within(dir.path());
        let [ancient, future] = [0, 1 << 20].map(|day| Page { day, writer: 1 });
        [ancient, future].iter().for_each(|&page| logbook.append(page, &line()).unwrap());
        let mut ages = Ages::open(logbook.clone(), start);
        [0, 20].iter().for_each(|&days| ages.advance(start + days * DAY, KEEP));
        logbook.append(ancient, &line()).unwrap();

        let restart = start + 500 * DAY;
        let mut ages = Ages::open(logbook.clone(), restart);
        let mut left_after = |days| {
            ages.advance(restart + DAY * days, KEEP);
            Vec::from_iter(logbook.pages().into_keys())
        };
        assert_eq!(left_after(9), [ancient, future]);
        assert_eq!(left_after(11), [ancient]);
        assert_eq!(left_after(40), []);
    }

    #[test]
    fn a_copy_keeps_the_age_that_its_page_had_on_the_other_host() {
        let (dir, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let (logbook, page) = (Logbook::within(dir.path()), Page { day: 9, writer: 1 });
        let mut ages = Ages::open(logbook.clone(), start);
        ages.merge(page, &line(), 28 * DAY, start).unwrap();
        ages.advance(start + DAY, KEEP);
        assert_eq!(ages.of(page), 29 * DAY);
        ages.advance(start + 3 * DAY, KEEP);
        assert!(logbook.pages().is_empty());
    }
}
