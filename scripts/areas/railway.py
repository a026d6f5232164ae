"""A generated line in areas, with drivers, in the working directory."""

import fcntl
import json
import os
import re
import subprocess
import termios
import threading
import time
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from trains.machine import TrialError, wait_for

from .host import Host, Process, make_switches
from .record import Deed, Record, clock_offset_s, now, trunk, twins

FILES = "model.lus --placement placement.csv --hosts hosts.toml --safe safe.csv --links links.csv"
FIELD = "--field track_* --field speed_* --field stamp_*"
SCAN_SECONDS = 0.015
# What the drivers of an abandoned machine give as a stamp.
FALSE_STAMP = -7


def append(path: str, text: str) -> None:
    with open(path, "a") as file:
        file.write(text)


def add_stamps(record: Record) -> None:
    """Sends a stamp over each boundary, and gives every link a flag."""
    model = Path("model.lus").read_text()
    controllers = dict(it.split(",") for it in Path("placement.csv").read_text().split())
    for own, other in record.boundaries():
        links = trunk(own, other)
        flags = [it[2] for it in links if it[2].startswith("has_")]
        inputs = f"stamp_{own}, {links[0][1]}: int; {', '.join(flags)}: bool;"
        model = model.replace(f" track_{own}:", f" {inputs} track_{own}:")
        model = model.replace(f" occupied_{own}:", f" sent_{own}: int; occupied_{own}:")
        model = model.replace("--%MAIN;", f"--%MAIN;\n  sent_{own} = stamp_{own};")
        for name in [f"stamp_{own}", f"sent_{own}", links[0][1], *flags]:
            append("placement.csv", f"{name},{controllers[f'track_{own}']}\n")
        append("links.csv", f"{links[0][0]},{links[0][1]}\n")
        for (_, name, value), (output, _, _) in zip(twins(own, other), twins(other, own)):
            model = model.replace(f" track_{own}:", f" {name}: int; track_{own}:")
            model = model.replace(f" occupied_{own}:", f" {output}: int; occupied_{own}:")
            model = model.replace("--%MAIN;", f"--%MAIN;\n  {output} = {value};")
            for it in (name, output):
                append("placement.csv", f"{it},{controllers[f'track_{own}']}\n")
        append("links.csv", "".join(f"{it[0]},{it[1]}\n" for it in twins(own, other)))
    Path("model.lus").write_text(model)
    safe = [it for it in Path("safe.csv").read_text().split() if not it.startswith("beyond_")]
    for pair in record.boundaries():
        safe += [f"{name},{value},{flag}" for _, name, flag, value in trunk(*pair)]
    Path("safe.csv").write_text("\n".join([*safe, "heard*,0,", "stamp_*,0,\n"]))


class Railway:
    def __init__(self, binary: Path, controllers: int, areas: int, seed: int) -> None:
        self.binary = str(binary)
        self.run(f"generate line --controllers {controllers} --areas {areas} --seed {seed} --out .")
        self.hosts: list[Host] = []
        self.record = Record({})
        for number, it in enumerate(tomllib.loads(Path("hosts.toml").read_text())["host"]):
            first, last = map(int, re.findall(r"\d+", it["controllers"][0]))
            own, keys = list(range(first, last + 1)), {"controllers": it["controllers"]}
            self.hosts.append(Host(number, it["name"], it["area"], keys, own))
            self.record.sections.setdefault(it["area"], []).extend(own)
        self.areas = list(self.record.sections)
        for ring in map(self.hosts_of, self.areas):
            homes = [it.sections for it in ring]
            for at, host in enumerate(ring):
                ring[at - 1].keys["standby"], host.sections = host.name, homes[at] + homes[at - 1]
        add_stamps(self.record)
        self.drivers: dict[int, Process] = {}
        self.packers: list[Process] = []
        self.has_ended = threading.Event()

    def hosts_of(self, area: str) -> list[Host]:
        return [it for it in self.hosts if it.area == area and it.is_listed]

    def add_host(self, area: str, letter: str, **keys: object) -> None:
        self.hosts.append(Host(len(self.hosts), area + letter, area, keys))

    def add_reserve(self, area: str) -> list[Host]:
        """Machines on which to restore the area."""
        first = len(self.hosts)
        for number, it in enumerate(self.hosts_of(area), first):
            keys = it.keys | {"standby": f"{it.keys['standby']}r"}
            self.hosts.append(Host(number, f"{it.name}r", area, keys, it.sections, is_listed=False))
        return self.hosts[first:]

    def run(self, words: str, may_fail: bool = False) -> str:
        command = [self.binary, *words.split()]
        done = subprocess.run(command, capture_output=True, text=True, timeout=180, check=False)
        if done.returncode and not may_fail:
            raise TrialError(f"`{words}` failed: {done.stderr}")
        return done.stdout

    def ask(self, area: str, words: str) -> str:
        return self.run(f"{words} --dir bundles/client/areas/{area}")

    def status(self, area: str) -> Any:
        return json.loads(self.ask(area, "status --json"))

    def plan(self, words: str) -> str:
        """Runs a command that takes the whole railway's files."""
        hosts = "".join(it.describe() for it in self.hosts if it.is_listed)
        Path("hosts.toml").write_text(f"standby = true\ndatagram_us = 10\n{hosts}")
        return self.run(f"{words} {FILES} {FIELD}")

    @contextmanager
    def deed(self, name: str, area: str, parts: bool, pauses: bool = True) -> Iterator[None]:
        deed = Deed(name, area, parts, pauses, now())
        self.record.deeds.append(deed)
        try:
            yield
        finally:
            deed.ended = now()

    def begin(self) -> None:
        for it in json.loads(self.plan("plan --json"))["areas"]:
            # A stamp is a reading of its link's own tick, so both limits hold for it.
            limits = (it["links"][0][key] for key in ("limit_ms", "same_tick_limit_ms"))
            self.record.limits_ms[it["area"]] = min(limits)
        self.plan("bundle --out bundles")
        for folder in ("logs", "lamps", "exports"):
            os.mkdir(folder)
        make_switches(len(self.hosts))
        for host in self.hosts:
            host.install(len(self.hosts))
        listed = [it for it in self.hosts if it.is_listed]
        self.start(listed, with_drivers=False)
        self.run("begin --bundles bundles")
        threading.Thread(target=self.scan, daemon=True).start()
        self.start_drivers(listed)
        for area in self.areas:
            self.await_health(area)
        # Routes lock, and signals clear.
        time.sleep(5)
        self.record.began = now()

    def start(self, hosts: list[Host], with_drivers: bool = True) -> None:
        for it in hosts:
            bundles = f"bundles/areas/{it.area}" if it.is_listed else "abandoned"
            words = f"host {bundles}/hosts/{it.name} --data data/{it.name}"
            it.start([self.binary, *words.split()], Path(f"logs/{it.name}"))
        if with_drivers:
            self.start_drivers(hosts)

    def start_drivers(self, hosts: list[Host]) -> None:
        """Each tries again until its host runs."""
        for it in filter(lambda it: it.sections, hosts):
            area = it.area if it.is_listed else "abandoned"
            with open(f"lamps/{area}.{it.number}.{now()}.gz", "wb") as file:
                packer = subprocess.Popen(["gzip", "-1"], stdin=subprocess.PIPE, stdout=file)
            self.packers.append(packer)
            command = ["sh", "-c", 'until "$@"; do sleep 0.05; done', "sh", self.binary, "field"]
            command += ["--dir", f"data/{it.name}", "--lamps", "line"]
            command += [f"aspect_{n}" for n in it.sections]
            self.drivers[it.number] = it.start(command, Path(f"logs/{it.name}"), packer.stdin)

    def scan(self) -> None:
        stamped = {it[0] for it in self.record.boundaries()}
        busy = {n for it in self.hosts for n in it.sections if self.record.has_trains(n)}
        while not self.has_ended.wait(SCAN_SECONDS):
            self.record.stamps.append(stamp := now())
            for number, driver in list(self.drivers.items()):
                assert driver.stdin
                if any(fcntl.ioctl(driver.stdin, termios.FIONREAD, bytes(4))):
                    continue
                line = {"@taken_ms": stamp + 1000 * clock_offset_s(number)}
                for n in self.hosts[number].sections:
                    line[f"track_{n}"] = n in busy and (stamp + 137 * n) % 6000 < 800
                    line[f"speed_{n}"] = (stamp // 500 + n) % 60
                    if n in stamped:
                        line[f"stamp_{n}"] = stamp if self.hosts[number].is_listed else FALSE_STAMP
                with suppress(BrokenPipeError):
                    os.write(driver.stdin.fileno(), f"{json.dumps(line)}\n".encode())

    def await_health(self, area: str, but_for_links: bool = False) -> None:
        def is_well() -> bool:
            status = self.status(area)
            causes = {it["kind"] for it in status["causes"] + status["alarms"]}
            return status["state"] == "healthy" or but_for_links and causes == {"link_fallen"}

        wait_for(f"{area} to be healthy", is_well)

    def export(self, area: str) -> None:
        """Keeps both ends of its links. A restore abandons ticks, so an area may have two."""
        own, name = self.record.sections[area], f"exports/{area}.{now():015}"
        inputs, outputs = [], []
        for section, other in filter(lambda it: it[0] in own, self.record.boundaries()):
            inputs += [f"stamp_{section}", *(" ".join(it[1:3]) for it in trunk(section, other))]
            inputs += [it[1] for it in twins(section, other)]
            outputs += [it[0] for it in trunk(other, section)]
        Path(f"{name}.in").write_text(self.ask(area, f"export --times --inputs {' '.join(inputs)}"))
        Path(f"{name}.out").write_text(self.ask(area, f"export {' '.join(outputs)}"))

    def end(self) -> None:
        self.has_ended.set()
        for host in self.hosts:
            host.kill()
        for packer in self.packers:
            packer.communicate()
