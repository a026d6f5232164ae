"""When docs/guides/field.md allows a break in the watch, and when it demands one.

Only the drivers' scans and the faults decide that. Nothing that the product says is an excuse.
"""

from bisect import bisect_left
from itertools import pairwise

from .record import DELAYS, FOREVER, HOSTS, Record, Span, Track, scan_of

LEASE = 100
LONGEST_SILENCE = 500
# A leader takes up to three ticks to hear of a scan, or to ask for a report and get it.
HOP = 60
# A returning driver counts after a rest of 100 ms and two round trips.
REST = 100 + 2 * HOP

# When it was written, by when it had been read, and by which of its host's drivers.
Scan = tuple[int, int, int]


def overlap(some: list[Span], others: list[Span]) -> list[Span]:
    return [(max(a, c), min(b, d)) for a, b in some for c, d in others if a <= d and c <= b]


class Watches:
    """The drivers of one yard."""

    def __init__(self, record: Record, yard: int, stamps: list[str]) -> None:
        self.faults = record.faults
        ends = [it.done for it in record.plans[1:]] + [FOREVER]
        self.plans = [((it.asked, end), it.hosts[yard]) for it, end in zip(record.plans, ends)]
        # For each plan: from when a train that its drivers did not count may be lost.
        latched = [scan_of(int(it)) for it in stamps if it != "0"]
        self.needed_from = [0] + [
            self.handover((new[0][0], old[0][1]), old[1], new[1], latched)
            for old, new in pairwise(self.plans)
        ]
        # For each plan and each of its new hosts: it is no source before that plan's first tick.
        self.arrivals: list[dict[int, Span]] = [{}] + [
            {it: (start, old[0][1]) for it in new[1] if it not in old[1]}
            for start, (old, new) in zip(self.needed_from[1:], pairwise(self.plans))
        ]
        self.has_standby = len(self.plans[0][1]) > 1
        # For a reading, once the last lease has run out.
        self.wait = 240 if self.has_standby else 100
        # For each host: the scans that were read, and the silences that may or must be lapses.
        self.scans: list[list[int]] = []
        self.lapses: list[list[Span]] = []
        self.sure_lapses: list[list[Span]] = []
        for host in range(HOSTS):
            lives = [it.scans for it in record.drivers if (it.yard, it.host) == (yard, host)]
            # A scan was read at some time before the next was written.
            read = [(a, b, life) for life, it in enumerate(lives) for a, b in pairwise(it)]
            self.scans.append([it[0] for it in read])
            lapses = [(a[0], b[1]) for a, b in pairwise(read) if self.may_lapse(host, a, b)]
            self.lapses.append([(-FOREVER, read[0][1]), *lapses, (read[-1][0], FOREVER)])
            silences = [(a[1], b[0]) for a, b in pairwise(read)]
            self.sure_lapses.append([(a, b) for a, b in silences if b - a > LONGEST_SILENCE])

    def may_lapse(self, host: int, last: Scan, scan: Scan) -> bool:
        silence, length = [(last[0], scan[1])], scan[1] - last[0]
        if last[2] != scan[2]:
            return length > LEASE or bool(overlap(silence, self.absences(host)))
        if length <= LEASE + self.wait:
            return False
        # With no standby, the leader stands still with the driver's machine.
        stalls = [(it.began, it.ended) for it in self.faults if host in it.stalled]
        return length > LONGEST_SILENCE or self.has_standby or not overlap(silence, stalls)

    def absences(self, host: int) -> list[Span]:
        return [(it.began, it.ended) for it in self.faults if host in it.absent]

    def handover(
        self, move: Span, old: list[int], new: list[int], latched: list[tuple[int, int]]
    ) -> int:
        """Until when the old drivers were surely heard, since a retiring host led long after."""
        if any(overlap([move], self.absences(it)) for it in old):
            return move[0]
        retiring = set(old) - set(new)
        led = (time for time, host in latched if host in retiring and time < move[1])
        return max(move[0], max(led, default=0) - LONGEST_SILENCE)

    def is_seen(self, track: Track, train: int, span: Span) -> bool:
        """Whether a source counted a train. Round a handover, an old and a new one must have."""

        def is_joining(hosts: list[int], arrival: Span | None) -> bool:
            return arrival is not None and span[0] < self.rejoined(track, hosts, arrival[1])

        plans = zip(self.needed_from, self.plans, self.arrivals)
        return all(
            any(
                self.has_counted(it, track, train) and not is_joining(hosts, new.get(it))
                for it in hosts
            )
            for start, ((_, end), hosts), new in plans
            if overlap([(start, end)], [span])
        )

    def counters(self, track: Track, train: int, span: Span) -> set[int]:
        """The hosts of the plans of this time whose drivers counted a train."""
        hosts = {it for during, hosts in self.plans if overlap([during], [span]) for it in hosts}
        return {it for it in hosts if self.has_counted(it, track, train)}

    def heard_by(self, host: int, span: Span) -> int:
        """A leader hears of an absent host's scans when it is back, and of a new host's after the move."""
        waits = self.absences(host) + self.moves_to(host)
        return max([span[1], *(it[1] for it in waits if overlap([it], [span]))])

    def moves_to(self, host: int) -> list[Span]:
        return [(new[0][0], old[0][1]) for old, new in pairwise(self.plans) if host not in old[1]]

    def latched_by(self, host: int, span: Span) -> int:
        """A new host's train may be late until `status` is healthy. That excuses no break and no loss."""
        faults = [(it.began, it.ended) for it in self.faults]
        waits = (it for it in faults if overlap([it], self.moves_to(host)))
        return max([self.heard_by(host, span), *(it[1] for it in waits if overlap([it], [span]))])

    def looks_like_last(self, track: Track, train: int, last: Span, span: Span) -> bool:
        """Whether no driver counted both of two trains, which had no rest between them."""
        first, second = self.counters(track, train - 1, last), self.counters(track, train, span)
        is_split = bool(first and second) and not first & second
        return is_split and self.rejoined(track, [*first, *second], last[1]) > span[0]

    def returns(self, track: Track, host: int) -> list[Span]:
        """From each lapse in which it missed a train until the next rest. Its tally is then behind."""
        trains = track.trains() if self.has_standby else []
        unseen = [it for n, it in enumerate(trains) if not self.has_counted(host, track, n)]
        missed = (it for it in self.lapses[host] if overlap([it], unseen))
        return [(a, self.rejoined(track, [], b)) for a, b in missed]

    def has_counted(self, host: int, track: Track, train: int) -> bool:
        """Whether this driver read the gap before a train, and then the train."""
        scans = self.scans[host]
        at = bisect_left(scans, track.edges[2 * train] + DELAYS[host])
        phases = [track.phase(it, host) for it in scans[max(at - 1, 0) : at + 1]]
        return phases == [2 * train, 2 * train + 1]

    def rejoined(self, track: Track, hosts: list[int], time: int) -> int:
        """The end of the first rest after `time` in which a leader could hear both drivers."""
        unheard = [
            (it.began, it.ended)
            for it in self.faults
            if len(it.absent) > 1 or set(it.absent) & set(hosts)
        ]
        for began, ended in sorted(track.trains() + unheard):
            if began >= time + REST:
                break
            time = max(time, ended)
        return time + REST

    def allowed_breaks(self, track: Track) -> list[Span]:
        """One driver does not count, and the other does not either or cannot be heard."""
        allowed = []
        for (during, hosts), new in zip(self.plans, self.arrivals):
            lapses = [self.lapses[it] + ([new[it]] if it in new else []) for it in hosts]
            if len(hosts) == 1:
                spans = [(a, self.heard_by(hosts[0], (a, b)) + HOP) for a, b in lapses[0]]
            else:
                first, second = (
                    [(a, self.rejoined(track, hosts, b)) for a, b in it] for it in lapses
                )
                spans = overlap(first, second + self.absences(hosts[1]))
                spans += overlap(second, self.absences(hosts[0]))
            allowed += overlap(spans, [during])
        return sorted(allowed)

    def demanded_breaks(self) -> list[Span]:
        """All drivers were in a lapse at once, or a change has kept none."""
        demanded = []
        for (during, hosts), new in zip(self.plans, self.arrivals):
            if len(new) == len(hosts):
                demanded.append(new[hosts[0]])
            spans = [during]
            for host in hosts:
                spans = overlap(spans, self.sure_lapses[host])
            demanded += spans
        return demanded
