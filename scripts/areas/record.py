"""What was done to a railway in areas. Times are milliseconds on this machine's boot clock."""

import json
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path

MAX_AGE_MS = 500


def now() -> int:
    return int(time.clock_gettime(time.CLOCK_BOOTTIME) * 1000)


def clock_offset_s(host: int) -> int:
    """How far the clocks of the host with this number are ahead."""
    return 1000 * (host + 1)


def trunk(reader: int, source: int) -> list[tuple[str, str, str, str]]:
    """Each link between two sections: its output, input, flag and safe value.

    The first carries a stamp, which is a sensor that reads the true time.
    """
    ends, telegram = f"{reader}_{source}", f"telegram_{source}"
    return [
        (f"sent_{source}", f"got_{ends}", f"has_stamp_{ends}", "-1"),
        (f"{telegram}.authority", f"beyond_{ends}.authority", f"has_authority_{ends}", "0"),
        (f"{telegram}.train", f"beyond_{ends}.train", f"has_train_{ends}", "true"),
        (f"{telegram}.code", f"beyond_{ends}.code", f"linked_{ends}", "65521"),
    ]


def twins(reader: int, source: int) -> list[tuple[str, str, int]]:
    """Two more links of a trunk, whose outputs trade names: the first name, the input, and its value."""
    return [(f"twin{n}_{source}", f"heard{n}_{reader}_{source}", n) for n in (1, 2)]


@dataclass
class Deed:
    """A fault or an operator's command."""

    name: str
    area: str
    # Whether the area's links are meant to fall, and whether its own streams may pause.
    parts: bool
    pauses: bool
    began: int
    ended: int = 0


@dataclass
class Record:
    sections: dict[str, list[int]]
    limits_ms: dict[str, int] = field(default_factory=dict)
    # The Unix time at which the boot clock read 0.
    epoch: int = field(default_factory=lambda: int(time.time() * 1000) - now())
    stamps: list[int] = field(default_factory=list)
    deeds: list[Deed] = field(default_factory=list)
    began: int = 0
    ended: int = 0

    def area_of(self, section: int) -> str:
        return next(area for area, own in self.sections.items() if section in own)

    def boundaries(self) -> list[tuple[int, int]]:
        """Each section that reads another area's, with that section."""
        firsts = [it[0] for it in self.sections.values()][1:]
        return [pair for it in firsts for pair in [(it - 1, it), (it, it - 1)]]

    def has_trains(self, section: int) -> bool:
        """The other sections' signals have no reason to be Red."""
        return section in self.sections[self.area_of(section)][:0:-4]

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self)))

    @staticmethod
    def load(path: Path) -> "Record":
        saved = json.loads(path.read_text())
        return Record(**saved | {"deeds": [Deed(**it) for it in saved["deeds"]]})
