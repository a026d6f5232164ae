//! Shows a backlog that is longer than a cell, without a round trip for each page of it.
//!
//! A reader that has just started lacks all rows since its snapshot. Its producer shows them page after page, and does not
//! wait for acknowledgements. It does so only once for each backlog. After that, the cell follows the acknowledgement
//! again, so a page that the reader has missed costs only time.

use crate::ring::Tick;
use core::ops::Range;

/// Each page is shown at so many triggers, since jitter makes a reader miss single samples.
const SHOWINGS: u8 = 2;

/// For one export.
#[derive(Clone, Debug, Default)]
pub struct Pager {
    /// The first row of the present page, or else the end of the last backlog.
    from: Tick,
    /// At how many more triggers that page is shown.
    left: u8,
    /// The first page of a backlog, if a [guest](crate::routes) has been shown that.
    guests_page: Range<Tick>,
}

impl Pager {
    /// The first row to show a reader that asks for `wanted`. `has_just_started` says whether it has taken no row since its snapshot.
    #[inline]
    pub fn first(&mut self, wanted: Tick, has_just_started: impl FnOnce() -> bool) -> Tick {
        if self.guests_page.contains(&wanted) && has_just_started() {
            (self.from, self.left) = (core::mem::take(&mut self.guests_page).end, SHOWINGS);
        }
        if self.left > 0 { self.from.max(wanted) } else { wanted }
    }

    /// Takes the rows that have been `shown` to that reader, and whether more were left over.
    #[inline]
    pub fn note(&mut self, wanted: Tick, shown: Range<Tick>, has_more: bool) {
        if shown.start == wanted && !has_more {
            self.left = 0;
            return;
        }
        if shown.start > self.from {
            (self.from, self.left) = (shown.start, SHOWINGS);
        }
        if self.left == 1 {
            (self.from, self.left) = (shown.end, if has_more { SHOWINGS } else { 0 });
        } else {
            self.left = self.left.saturating_sub(1);
        }
    }

    /// The same for a guest, which is always shown the first page.
    pub fn note_guest(&mut self, shown: Range<Tick>, has_more: bool) {
        self.guests_page = if has_more { shown } else { 0..0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first row shown at each trigger, of rows that end at 130. A page holds ten.
    fn firsts<const N: usize>(pager: &mut Pager, wanted: [Tick; N]) -> [Tick; N] {
        wanted.map(|wanted| {
            let first = pager.first(wanted, || wanted == 100);
            pager.note(wanted, first..130.min(first + 10), first + 10 < 130);
            first
        })
    }

    #[test]
    fn a_backlog_is_paged_through_once_and_the_cell_then_follows_the_acknowledgement() {
        let pager = &mut Pager::default();
        assert_eq!(firsts(pager, [100; 9]), [100, 100, 110, 110, 120, 120, 100, 100, 100]);
        assert_eq!(firsts(pager, [110, 110, 110, 120]), [110, 110, 110, 120]);
    }

    #[test]
    fn a_quick_acknowledgement_turns_the_page_at_once() {
        assert_eq!(firsts(&mut Pager::default(), [100, 110, 120, 130]), [100, 110, 120, 130]);
    }

    #[test]
    fn a_guest_that_starts_gets_the_second_page_and_a_leader_that_goes_on_is_not_disturbed() {
        let pager = &mut Pager::default();
        pager.note_guest(100..110, true);
        assert_eq!(firsts(&mut pager.clone(), [105]), [105]);
        assert_eq!(firsts(pager, [100; 5]), [110, 110, 120, 120, 100]);
    }
}
