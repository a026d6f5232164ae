"""Tests the judge: alters one pulse of a track's record, and sees whether that is found."""

import random
from collections import Counter
from itertools import groupby, pairwise

from .judge import Clock, Columns, Judge, Verdict
from .promise import Watches
from .record import Record, Track


def forge(track: Track, columns: Columns, clock: Clock, rng: random.Random) -> dict[str, Columns]:
    """One record for each kind of forgery. Each is right in all other ways."""
    names = [track.name, f"{track.name}@substitute", track.flag]
    values, safe = columns[track.name], "0" if track.is_number else "true"
    runs = [list(it) for _, it in groupby(range(len(values)), lambda it: values[it] == safe)]
    pairs = pairwise(runs[:-8])
    pulse, gap = rng.choice([(a, b) for a, b in pairs if values[a[0]] == safe and len(b) > 2])

    def altered(cells: dict[int, tuple[str, str, str]]) -> Columns:
        return {
            name: [cells[tick][n] if tick in cells else it for tick, it in enumerate(columns[name])]
            for n, name in enumerate(names)
            if name in columns
        }

    substitute, middle = (safe, "true", "false"), gap[len(gap) // 2]
    return {
        "missed": altered(dict.fromkeys(pulse, (values[gap[0]], "false", "true"))),
        "merged": altered(dict.fromkeys(gap, substitute)),
        "repeated": altered({middle: substitute}),
        "valid substitute": altered({pulse[0]: (safe, "true", "true")}),
    }


def try_forgeries(record: Record, columns: Columns) -> dict[str, tuple[int, int]]:
    """For each kind, how many were blamed as that kind, and how many were tried."""
    rng, found, tried = random.Random(1), Counter[str](), Counter[str]()
    for n, (first, *tracks) in enumerate(record.yards):
        watches = Watches(record, n, columns[first.name])
        clock = Clock(columns[first.name], watches)
        for track in tracks:
            for kind, forged in forge(track, columns, clock, rng).items():
                verdict = Verdict()
                Judge(track, forged, clock, watches, verdict).check(record.has_flags)
                found[kind] += any(kind in it[1] for it in verdict.violations)
                tried[kind] += 1
    return {kind: (found[kind], count) for kind, count in tried.items()}
