"""Compares the inputs that were latched with the trains that passed."""

import csv
from bisect import bisect_left, bisect_right
from collections import Counter
from dataclasses import dataclass, field
from itertools import accumulate
from pathlib import Path

from .promise import LEASE, Watches, overlap
from .record import FOREVER, HOSTS, Record, Span, Track, scan_of

# For so long a standby's report shows that its driver is live.
REPORT_LEASE = 250
# A train may still be shown so long after it has left, if the standby has just died.
CLEARING = 400
MOST_WAITING = 8

Columns = dict[str, list[str]]


def read_columns(path: Path) -> Columns:
    with path.open(newline="") as file:
        return {name: [it for it in cells if it] for name, *cells in zip(*csv.reader(file))}


@dataclass
class Verdict:
    counts: Counter[str] = field(default_factory=Counter)
    # The time, the kind and the place of each.
    violations: list[tuple[int, str, str]] = field(default_factory=list)


class Clock:
    """Bounds on when each tick of a yard was latched, from the scans that its stamps name."""

    def __init__(self, stamps: list[str], watches: Watches) -> None:
        self.scans = [scan_of(int(it)) if it != "0" else None for it in stamps]
        self.earliest = list(accumulate((it[0] if it else 0 for it in self.scans), max))

        def expiry(time: int, host: int) -> int:
            scans = watches.scans[host]
            after = bisect_right(scans, time)
            return scans[after] + LEASE if after < len(scans) else FOREVER

        expiries = [expiry(*it) if it else FOREVER for it in self.scans]
        self.latest = list(accumulate(reversed(expiries), min))[::-1]


class Judge:
    """Of one track."""

    def __init__(
        self, track: Track, columns: Columns, clock: Clock, watches: Watches, verdict: Verdict
    ) -> None:
        self.track, self.columns, self.clock = track, columns, clock
        self.watches, self.verdict = watches, verdict
        self.values = columns[track.name][: len(clock.scans)]
        self.is_safe = [it in ("0", "true") for it in self.values]
        steps = list(enumerate(zip([False, *self.is_safe], self.is_safe)))
        self.pulses = [tick for tick, step in steps if step == (False, True)]
        # At the second clear tick in a row, no train is waiting.
        self.settled = [tick for tick, step in steps if step == (False, False)]
        self.trains, self.breaks = track.trains(), watches.allowed_breaks(track)

    def blame(self, kind: str, tick: int, detail: str = "") -> None:
        place = f"{self.track.name} at tick {tick}{detail}"
        self.verdict.violations.append((self.clock.earliest[tick], kind, place))

    def ticks(self, span: Span) -> range:
        """The ticks at which something that happened in this time may first show."""
        heard = bisect_right(self.clock.earliest, span[1] + REPORT_LEASE)
        at = bisect_left(self.settled, heard)
        end = self.settled[at] if at < len(self.settled) else len(self.values)
        return range(bisect_left(self.clock.latest, span[0]), end)

    def check(self, has_flags: bool) -> None:
        self.check_ticks(has_flags)
        self.check_breaks()
        self.check_trains()

    def check_ticks(self, has_flags: bool) -> None:
        """Each tick is its scan's reading with a true flag, or a substitute with a false flag."""
        substitutes = self.columns[f"{self.track.name}@substitute"]
        ends = [it[1] for it in self.trains]
        for tick, (value, scan) in enumerate(zip(self.values, self.clock.scans)):
            is_safe, is_substitute = self.is_safe[tick], substitutes[tick] == "true"
            self.verdict.counts["substitutes"] += is_substitute
            if not is_substitute and scan and value != str(self.track.reading(*scan)).lower():
                self.blame("not its scan's reading", tick)
            if not has_flags or tick >= len(self.columns[self.track.flag]):
                continue
            is_valid = self.columns[self.track.flag][tick] == "true"
            if is_valid == is_substitute:
                self.blame("valid substitute" if is_valid else "reading that is not valid", tick)
            elif is_valid and is_safe:
                train = bisect_left(ends, self.clock.earliest[tick] - CLEARING)
                if train == len(ends) or self.trains[train][0] > self.clock.latest[tick]:
                    self.blame("valid with no train", tick)

    def check_breaks(self) -> None:
        for span in self.watches.demanded_breaks():
            ticks = self.ticks(span)
            self.verdict.counts["breaks demanded"] += 1
            if ticks.stop < len(self.values) and not any(self.is_safe[it] for it in ticks):
                self.blame("break with no safe value", ticks.start)

    def check_trains(self) -> None:
        """Each train that was watched needs a pulse of its own, and each pulse a cause of its own.

        If there is a pairing for each of those two demands, then one pairing meets both.
        """
        counts, needed = self.verdict.counts, []
        causes = [self.ticks(it) for it in self.breaks]
        returns = [self.watches.returns(self.track, it) for it in range(HOSTS)]
        # The first train that may share the last one's pulse. No pulse stands for three.
        may_share = 1
        for n, span in enumerate(self.trains):
            counters = self.watches.counters(self.track, n, span)
            heard = min((self.watches.latched_by(it, span) for it in counters), default=span[1])
            ticks = self.ticks((span[0], heard))
            causes.append(ticks)
            if ticks.stop == len(self.values):
                continue
            is_seen = self.watches.is_seen(self.track, n, span)
            if overlap([span], self.breaks):
                counts["trains that a break may stand for"] += 1
                if is_seen and not any(self.is_safe[it] for it in ticks):
                    self.blame("missed, with no break for it", ticks.start)
            elif not is_seen:
                counts["trains between two scans"] += 1
            elif all(any(a < span[0] < b for a, b in returns[it]) for it in counters):
                counts["trains that only a returning driver saw"] += 1
            elif n >= may_share and self.watches.looks_like_last(
                self.track, n, self.trains[n - 1], span
            ):
                may_share = n + 2
                counts["trains that look like the other driver's last"] += 1
            else:
                counts["trains watched"] += 1
                needed.append(ticks)
        for ticks in pair(needed, self.pulses)[0]:
            if sum(it in ticks for it in self.pulses) >= MOST_WAITING:
                counts["trains watched"] -= 1
                counts["trains behind 8 that waited"] += 1
            else:
                self.blame("missed or merged", ticks.start, f" to {ticks.stop}")
        for tick in pair(causes, self.pulses)[1]:
            self.blame("repeated or invented", tick)
        counts["pulses"] += len(self.pulses)


def pair(windows: list[range], pulses: list[int]) -> tuple[list[range], list[int]]:
    """Gives as many windows as possible one pulse each. Returns what is left of both."""
    unpaired, free = [], list(pulses)
    for window in sorted(windows, key=lambda it: (it.stop, it.start)):
        at = bisect_left(free, window.start)
        if at < len(free) and free[at] in window:
            del free[at]
        else:
            unpaired.append(window)
    return unpaired, free


def judge(record: Record, columns: Columns) -> Verdict:
    verdict = Verdict()
    for n, yard in enumerate(record.yards):
        watches = Watches(record, n, columns[yard[0].name])
        clock = Clock(columns[yard[0].name], watches)
        for track in yard:
            Judge(track, columns, clock, watches, verdict).check(record.has_flags)
    return verdict
