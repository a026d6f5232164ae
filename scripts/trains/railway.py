"""A deployment of a few yards, whose tracks are wired to a driver on every machine."""

import fcntl
import json
import os
import shutil
import subprocess
import termios
import threading
import time
from contextlib import suppress
from pathlib import Path

from .machine import Machine, TrialError, make_switch, wait_for
from .record import HOSTS, YARDS, Driver, Plan, Record, Track

SCAN_SECONDS = 0.015


def variables(yard: list[Track], has_flags: bool) -> dict[str, str]:
    """A yard's inputs in the model, with their types."""
    types = {}
    for track in yard:
        name, _, part = track.name.partition(".")
        types[name] = "Pair" if part else "int" if track.is_number else "bool"
    return types | {track.flag: "bool" for track in yard if has_flags}


def model(record: Record) -> str:
    """Each yard reads the one before it, and so stalls with it."""
    inputs, equations = [], []
    for n, yard in enumerate(record.yards):
        inputs += [f"{name}: {it}" for name, it in variables(yard, record.has_flags).items()]
        terms = [f"(if {it.name}{' = 0' * it.is_number} then 1 else 0)" for it in yard]
        terms += [f"(0 -> pre busy{n - 1})"] * (n > 0)
        equations.append(f"busy{n} = {' + '.join(terms)};\n")
    outputs = ", ".join(f"busy{n}" for n in range(YARDS))
    return (
        "type Pair = struct { near: bool; far: bool };\n"
        f"node Yards({'; '.join(inputs)}) returns ({outputs}: int);\nlet\n{''.join(equations)}tel\n"
    )


class Railway:
    def __init__(self, binary: Path, work: Path, record: Record) -> None:
        self.binary, self.work, self.record = binary, work, record
        self.bundles = work / "bundles"
        self.machines = [Machine(n, work) for n in range(HOSTS)]
        self.hosts: dict[int, subprocess.Popen[bytes]] = {}
        self.drivers: dict[tuple[int, int], tuple[subprocess.Popen[bytes], Driver]] = {}
        # The hosts whose drivers get no scans for now.
        self.silent: set[int] = set()
        self.zero = time.monotonic()
        self.has_ended = threading.Event()

    def now(self) -> int:
        return int((time.monotonic() - self.zero) * 1000)

    def run(self, *arguments: str | Path, may_fail: bool = False) -> str:
        command = [self.binary, *arguments]
        done = subprocess.run(command, capture_output=True, text=True, timeout=180, check=False)
        if done.returncode and not may_fail:
            raise TrialError(f"`{arguments[0]}` failed: {done.stderr}")
        return done.stdout

    def ask(self, *arguments: str, may_fail: bool = False) -> str:
        return self.run(*arguments, "--dir", self.bundles / "client", may_fail=may_fail)

    def describe(self, hosts: list[list[int]]) -> list[str | Path]:
        """Writes a plan's files, and returns the arguments that name them."""
        has_flags = self.record.has_flags
        placement, safe = ["signal,controller"], ["signal,value" + ",valid" * has_flags]
        for n, yard in enumerate(self.record.yards):
            placement += [f"{it},yard{n}" for it in [*variables(yard, has_flags), f"busy{n}"]]
            for it in yard:
                safe.append(f"{it.name},{0 if it.is_number else 'true'}{f',{it.flag}' * has_flags}")
        deployment = [f"standby = {json.dumps(len(hosts[0]) > 1)}"]
        for n, machine in enumerate(self.machines):
            own = [yard for yard in range(YARDS) if hosts[yard][0] == n]
            deployment += ["[[host]]", f'name = "h{n}"', f'address = "{machine.address}"']
            deployment.append(f"controllers = {json.dumps([f'yard{yard}' for yard in own])}")
            deployment += [f'standby = "h{other}"' for yard in own for other in hosts[yard][1:]]
        arguments: list[str | Path] = [self.work / "model.lus", "--field", "in*"]
        (self.work / "model.lus").write_text(model(self.record))
        files = {"placement.csv": placement, "safe.csv": safe, "hosts.toml": deployment}
        for name, lines in files.items():
            (self.work / name).write_text("\n".join(lines) + "\n")
            arguments += [f"--{Path(name).stem}", self.work / name]
        return arguments

    def begin(self, hosts: list[list[int]]) -> None:
        make_switch()
        self.run("bundle", *self.describe(hosts), "--out", self.bundles)
        for n, machine in enumerate(self.machines):
            shutil.copytree(self.bundles / "hosts" / f"h{n}", self.work / f"bundle{n}")
            machine.power_on()
            self.start_host(n)
        self.run("begin", "--bundles", self.bundles)
        self.zero = time.monotonic()
        self.record.plans.append(Plan(0, 0, hosts))
        threading.Thread(target=self.scan, daemon=True).start()
        for n in range(HOSTS):
            self.start_drivers(n)
        self.await_health()

    def start_change(self, hosts: list[list[int]]) -> subprocess.Popen[bytes]:
        command = [self.binary, "change", *self.describe(hosts), "--bundles", self.bundles, "--yes"]
        with (self.work / "change.log").open("ab") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def start_host(self, host: int) -> None:
        machine, bundle = self.machines[host], self.work / f"bundle{host}"
        self.hosts[host] = machine.start(self.binary, "host", bundle, "--data", machine.data)

    def start_drivers(self, host: int) -> None:
        """Starts those that do not run."""
        machine = self.machines[host]
        for yard in range(YARDS):
            if (host, yard) not in self.drivers or self.drivers[host, yard][0].poll() is not None:
                process = machine.start(self.binary, "field", "--dir", machine.data, is_quiet=True)
                driver = Driver(yard, host)
                self.record.drivers.append(driver)
                self.drivers[host, yard] = process, driver

    def drivers_of(self, host: int) -> list[subprocess.Popen[bytes]]:
        return [self.drivers[host, yard][0] for yard in range(YARDS)]

    def scan(self) -> None:
        while not self.has_ended.wait(SCAN_SECONDS):
            for process, driver in list(self.drivers.values()):
                assert process.stdin
                is_unread = any(fcntl.ioctl(process.stdin, termios.FIONREAD, bytes(4)))
                if is_unread or driver.host in self.silent:
                    continue
                taken = {"@taken_ms": self.machines[driver.host].boot_ms()}
                now, tracks = self.now(), self.record.yards[driver.yard]
                line = json.dumps(taken | {it.name: it.reading(now, driver.host) for it in tracks})
                with suppress(BrokenPipeError):
                    os.write(process.stdin.fileno(), f"{line}\n".encode())
                    driver.scans.append(now)

    def await_health(self) -> None:
        def is_healthy() -> bool:
            for host in range(HOSTS):
                self.start_drivers(host)
            status = self.ask("status", "--json", may_fail=True)
            (self.work / "status.json").write_text(status)
            return bool(status) and json.loads(status)["state"] == "healthy"

        wait_for("`status` to say healthy", is_healthy)

    def end(self) -> None:
        self.has_ended.set()
        for machine in self.machines:
            machine.power_off()
            machine.image.unlink()
