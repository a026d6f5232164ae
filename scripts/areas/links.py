"""Judges each tick of a link's input by its output's ticks and the true time."""

import csv
from bisect import bisect_left
from dataclasses import dataclass, replace
from itertools import accumulate
from pathlib import Path

from .record import Record, trunk, twins

Values = tuple[str, ...]


@dataclass
class Row:
    """One tick of a trunk's inputs."""

    # A time at which it had not been latched yet.
    at: int
    stored: int
    values: Values
    valid: tuple[bool, ...]


def read(record: Record, section: int, suffix: str, columns: list[str]) -> list[Values]:
    """A restored history follows the abandoned history, without the ticks that they share.

    So the columns must be of one scan. Two histories may date a tick that they share differently.
    """
    whole: list[Values] = []
    compared = [at for at, it in enumerate(columns) if not it.endswith("@ms")]
    for path in sorted(Path("exports").glob(f"{record.area_of(section)}.*.{suffix}")):
        with path.open() as file:
            rows = [tuple(row[it] for it in columns) for row in csv.DictReader(file)]
        pairs = enumerate(zip(whole, rows, strict=False))
        others = (tick for tick, (a, b) in pairs if any(a[at] != b[at] for at in compared))
        whole += filter(all, rows[next(others, len(whole)) :])
    return whole


def read_trunk(record: Record, reader: int, source: int) -> tuple[list[Values], list[Row]]:
    """Dates each row by the reader's last stamp that was stored before it.

    Both are in one controller's log, so that stamp was latched first. The stamp of the same tick
    may be later, since a trunk is a scan of its own.
    """
    outputs, inputs, flags, _ = map(list, zip(*trunk(reader, source), strict=True))
    stamps = read(record, reader, "in", [f"stamp_{reader}", f"stamp_{reader}@ms"])
    made, dates = ([0, *accumulate((int(it[at]) for it in stamps), max)] for at in (0, 1))
    rows = []
    for stored, *rest in read(record, reader, "in", [f"{inputs[0]}@ms", *inputs, *flags]):
        at = made[bisect_left(dates, int(stored)) - 1]
        valid = tuple(it == "true" for it in rest[len(inputs) :])
        rows.append(Row(at, int(stored) - record.epoch, tuple(rest[: len(inputs)]), valid))
    return read(record, source, "out", outputs), [it for it in rows if it.stored < record.ended]


def crossed_twins(record: Record, reader: int, source: int) -> list[str]:
    """Each twin must have shown its own value, and no other but its safe value."""
    found = []
    for _, name, value in twins(reader, source):
        shown = {int(it[0]) for it in read(record, reader, "in", [name])} - {0}
        found += [f"{name} has shown {shown}"] * (shown != {value})
    return found


def age(record: Record, row: Row) -> int:
    """The least that its stamp's age can have been. A stamp is true until the next is made."""
    if not (row.valid[0] and int(row.values[0]) > 0):
        return 0
    following = bisect_left(record.stamps, int(row.values[0]) + 1)
    return row.at - record.stamps[min(following, len(record.stamps) - 1)]


def violations(record: Record, limit_ms: int, saved: list[Values], rows: list[Row]) -> list[str]:
    """Matches each row with the earliest tick of the source that keeps the order."""
    found, place, safe = list[str](), 0, [it[3] for it in trunk(0, 0)]
    for row in rows:
        shown = [at for at, it in enumerate(row.valid) if it]
        if any(it != safe[at] for at, it in enumerate(row.values) if at not in shown):
            found.append(f"neither valid nor safe: {row}")
        if age(record, row) > limit_ms:
            found.append(f"{age(record, row)} ms old: {row}")
        for tick in range(place, len(saved)):
            if all(saved[tick][at] == row.values[at] for at in shown):
                place = tick
                break
        else:
            found.append(f"not of one saved tick, or older than the last: {row}")
        if len(found) >= 10:
            break
    return found


def missed_forgeries(record: Record, saved: list[Values], rows: list[Row]) -> list[str]:
    """Alters a sound stretch in each way that the judge must find."""
    sound = [it for it in rows if all(it.valid) and it.at and int(it.values[0]) > 0]
    first, last = sound[0], sound[100]
    forged = {
        "a value that was never saved": [replace(last, values=(*last.values[:3], "-7"))],
        "a mix of two ticks": [replace(last, values=(*last.values[:3], first.values[3]))],
        "an older value after a newer": [last, first],
        "an expired value": [replace(first, at=last.at)],
        "a value with a false flag": [replace(last, valid=(False,) * 4)],
    }
    missed = [name for name, it in forged.items() if not violations(record, 500, saved, it)]
    # A tenth of the ticks must be dated so closely that such a value would show.
    calm = sorted(sound, key=lambda it: it.stored - it.at)[len(sound) // 10]
    stamp = record.stamps[bisect_left(record.stamps, calm.stored - 560) - 2]
    if stamp < calm.stored and age(record, replace(calm, values=(str(stamp),))) <= 500:
        missed.append("a value that is stored 60 ms after it has expired")
    return [f"missed {name}" for name in missed]
