"""The verdict on the links, and the figures of the lamps."""

import gzip
import json
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from itertools import pairwise, repeat
from pathlib import Path

from . import links
from .record import MAX_AGE_MS, Deed, Record, clock_offset_s

# After a deed, its area counts as disturbed for so long. Its routes take longer to lock again.
SETTLE_MS, LOCK_MS = 2500, 6000


@dataclass
class Lamps:
    """Of one area, either during one deed or outside all of its own."""

    hz: float = 50
    gap_ms: int = 0
    gap_at: int = 0
    falls: int = 0
    # By second: the greatest age that a lamp at a boundary reached before its next value.
    peaks_ms: dict[int, int] = field(default_factory=dict)
    needlessly_red: set[int] = field(default_factory=set)


def covers(deed: Deed, time: int, after_ms: int = SETTLE_MS) -> bool:
    return deed.began <= time <= deed.ended + after_ms


def read_lamps(area: str) -> dict[int, list[tuple[int, int, int, bool]]]:
    """By section: when a driver got each value, its tick, its end, and whether it is Red."""
    lamps = defaultdict(list)
    for path in Path("lamps").glob(f"{area}.*"):
        offset = 1000 * clock_offset_s(int(path.name.split(".")[1]))
        with gzip.open(path, "rt") as file:
            for it in (json.loads(it) for it in file if "until_ms" in it and it.endswith("\n")):
                until = it["until_ms"] - offset
                value = until - MAX_AGE_MS + it["age_ms"], it["tick"], until, it["value"] == "Red"
                lamps[int(it["stream"].removeprefix("aspect_"))].append(value)
    return lamps


def measure_lamps(record: Record, area: str) -> dict[str, Lamps]:
    """By the name of the area's own deed, or "" for none."""
    figures, lamps = defaultdict[str, Lamps](Lamps), read_lamps(area)
    own = [it for it in reversed(record.deeds) if it.area == area and it.pauses]
    for section in record.sections[area]:
        ends = {record.area_of(n) for it in record.boundaries() if it[0] == section for n in it}
        near = [it for it in record.deeds if it.area in ends]
        values = sorted(it for it in lamps[section] if record.began <= it[0] < record.ended)
        values.append((record.ended, values[-1][1], 0, False))
        ticks, time, lit_until, has_trains = 0, 0, 0, record.has_trains(section)
        for (before, last_tick, until, _), (at, tick, _, is_red) in pairwise(values):
            name = next((it.name for it in own if covers(it, at)), "")
            found, lit_until = figures[name], max(lit_until, until)
            found.gap_ms, found.gap_at = max((found.gap_ms, found.gap_at), (at - before, at))
            found.falls += at > lit_until
            if not name:
                ticks, time = ticks + tick - last_tick, time + at - before
            if ends and not any(covers(it, at) for it in near):
                second, age_ms = (at - record.began) // 1000, at - lit_until + MAX_AGE_MS
                found.peaks_ms[second] = max(found.peaks_ms.get(second, 0), age_ms)
            if is_red and not has_trains and not any(it.parts and covers(it, at) for it in near):
                causes = (
                    it for it in own + near if covers(it, at, LOCK_MS if it in own else SETTLE_MS)
                )
                name = max(((it.began, it.name) for it in causes), default=(0, ""))[1]
                figures[name].needlessly_red.add(section)
        figures[""].hz = min(figures[""].hz, 1000 * ticks / time if time > 5000 else 50)
    return dict(figures)


def judge_trunk(record: Record, ends: tuple[int, int]) -> tuple[list[str], int, int, list[int]]:
    """The violations, the count of valid values, their greatest age, and when it was down."""
    saved, rows = links.read_trunk(record, *ends)
    found = links.violations(record, record.limits_ms[record.area_of(ends[0])], saved, rows)
    found += links.missed_forgeries(record, saved, rows) + links.crossed_twins(record, *ends)
    # The other two links have trains, and a late train is invalid although its link is up.
    down = [
        b.stored
        for a, b in pairwise(rows)
        if not (a.valid[0] and a.valid[3]) or b.stored - a.stored > 1000
    ]
    return (
        [f"section {ends[1]} to {ends[0]}: {it}" for it in found],
        sum(sum(it.valid) for it in rows),
        max(links.age(record, it) for it in rows),
        [it for it in down if it > record.began],
    )


def report(record: Record) -> bool:
    """Returns whether every link value is right. The figures do not affect that."""
    boundaries = record.boundaries()
    with ProcessPoolExecutor() as pool:
        measured = pool.map(measure_lamps, repeat(record), record.sections)
        trunks = list(pool.map(judge_trunk, repeat(record), boundaries))
        lamps = dict(zip(record.sections, measured, strict=True))
    back, needless = defaultdict[str, int](int), defaultdict[str, int](int)
    unexplained = set[int]()
    for ends, (*_, down) in zip(boundaries, trunks, strict=True):
        near = [it for it in record.deeds if it.area in map(record.area_of, ends)]
        for time in down:
            causes = [it for it in near if covers(it, time)]
            cause = max(causes, key=lambda it: (it.parts, it.ended), default=None)
            if not cause:
                unexplained.add((time - record.began) // 1000)
            if cause and cause.parts:
                back[cause.name] = max(back[cause.name], time - cause.ended)
            else:
                needless[cause.name if cause else ""] += 1
    for (name, area), deed in {(it.name, it.area): it for it in record.deeds}.items():
        own = lamps[area].get(name, Lamps())
        red = sorted(n for it in lamps.values() for n in it.get(name, Lamps()).needlessly_red)
        if deed.parts:
            print(
                f"{area} {name}, {(deed.ended - deed.began) // 1000} s: links back in {back[name]} ms"
            )
        else:
            print(
                f"{area} {name}: its gap {own.gap_ms} ms, {own.falls} falls,"
                f" Red: {red}, {needless[name]} ticks of fallen links"
            )
    calm = [it[""] for it in lamps.values()]
    gaps = sorted((it.gap_ms, (it.gap_at - record.began) // 1000) for it in calm)[::-1]
    print(
        f"undisturbed areas: {min(it.hz for it in calm):.2f} Hz,"
        f" longest gaps {', '.join(f'{ms} ms at {at} s' for ms, at in gaps[:3])},"
        f" {sum(it.falls for it in calm)} falls, {needless['']} ticks of fallen links,"
        f" needlessly Red: {sorted(n for it in calm for n in it.needlessly_red)}"
    )
    peaks = sorted((ms, second) for it in calm for second, ms in it.peaks_ms.items())
    worst = sorted(((ms, at) for at, ms in {at: ms for ms, at in peaks}.items()), reverse=True)
    if peaks:
        print(
            f"their boundary lamps' greatest age in a second: median {peaks[len(peaks) // 2][0]} ms,"
            f" {', '.join(f'{ms} ms at {at} s' for ms, at in worst[:3])}"
        )
    if unexplained:
        print(f"their links fell in the seconds {sorted(unexplained)[:30]}")
    found = [line for it in trunks for line in it[0]]
    print(
        *found,
        f"{sum(it[1] for it in trunks)} valid link values, the oldest {max(it[2] for it in trunks)}"
        f" ms, limits up to {max(record.limits_ms.values())} ms: {len(found)} violations",
        sep="\n",
    )
    return not found
