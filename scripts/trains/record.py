"""What happened outside the product in one trial. All times are milliseconds since its start."""

import json
import random
from bisect import bisect_right
from dataclasses import asdict, dataclass, field
from pathlib import Path

FOREVER = 1 << 60
HOSTS = 5
YARDS = 3
# Each host's sensors show a train so much later than the timetable has it.
DELAYS = (0, 30, 10, 40, 20)

Span = tuple[int, int]


def stamp(time: int, host: int) -> int:
    """A reading that names its own scan. It is never 0, which is its safe value."""
    return time * HOSTS + host + 1


def scan_of(reading: int) -> tuple[int, int]:
    """The time and the host of a stamp."""
    return divmod(reading - 1, HOSTS)


@dataclass
class Track:
    """One input with a safe value. A number reads 0 under a train, and otherwise a stamp."""

    name: str
    flag: str
    is_number: bool
    # When each train arrives and leaves, in turn.
    edges: list[int]

    def phase(self, time: int, host: int) -> int:
        """2n + 1 while this host's sensor shows train n, and 2n in the gap before it."""
        return bisect_right(self.edges, time - DELAYS[host])

    def reading(self, time: int, host: int) -> int | bool:
        is_occupied = self.phase(time, host) % 2 == 1
        if self.is_number:
            return 0 if is_occupied else stamp(time, host)
        return is_occupied

    def trains(self) -> list[Span]:
        """From when the first sensor shows each train until the last no longer does."""
        return [(a, b + max(DELAYS)) for a, b in zip(self.edges[::2], self.edges[1::2])]


def lay_yard(yard: int, tracks: int, span: Span, rng: random.Random) -> list[Track]:
    """Booleans, integers and fields of records. The first has no trains, and so dates each tick."""
    laid = [Track(f"in{yard}_clock", f"ok{yard}_clock", True, [])]
    for n in range(tracks):
        edges, time = [], span[0] + rng.randrange(1000)
        while time < span[1]:
            edges += [time, time + rng.choice((50, 80, 150, 300, 700))]
            time = edges[-1] + rng.choice((120, 250, 500, 900, 1500)) + rng.randrange(40)
        name = (f"b{n}", f"i{n}", f"r{n}.near", f"r{n - 1}.far")[n % 4]
        laid.append(Track(f"in{yard}_{name}", f"ok{yard}_{n}", n % 4 == 1, edges))
    return laid


@dataclass
class Driver:
    """One process of `lockstep field`. A scan is written only once it has read the last."""

    yard: int
    host: int
    scans: list[int] = field(default_factory=list)


@dataclass
class Fault:
    name: str
    began: int
    # When the deployment was healthy again.
    ended: int
    # The hosts whose controllers could not run, commit or be heard.
    absent: list[int] = field(default_factory=list)
    # Those whose whole machine stood still.
    stalled: list[int] = field(default_factory=list)


@dataclass
class Plan:
    """Each yard's hosts, its home first, from some moment between `asked` and `done`."""

    asked: int
    done: int
    hosts: list[list[int]]


@dataclass
class Record:
    has_flags: bool
    yards: list[list[Track]]
    plans: list[Plan] = field(default_factory=list)
    drivers: list[Driver] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self)))

    @staticmethod
    def load(path: Path) -> "Record":
        saved = json.loads(path.read_text())
        return Record(
            saved["has_flags"],
            [[Track(**it) for it in yard] for yard in saved["yards"]],
            [Plan(**it) for it in saved["plans"]],
            [Driver(**it) for it in saved["drivers"]],
            [Fault(**it) for it in saved["faults"]],
        )
