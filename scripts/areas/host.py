"""A host in namespaces, with its own network, clocks and shared memory."""

import json
import signal
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO

from trains.machine import family, send, shell

from .record import clock_offset_s

Process = subprocess.Popen[bytes]
# The number of the machine that has the bundles and the clients.
OFFICE = 199


def address(number: int) -> str:
    return f"198.18.0.{number + 1}"


def hardware(number: int) -> str:
    return f"02:00:00:00:00:{number + 1:02x}"


def neighbours(hosts: int, device: str) -> str:
    """A command that fills in the ARP table, so that no look-up delays the end of a cut."""
    line = "neigh replace {} lladdr {} dev " + device
    lines = [line.format(address(it), hardware(it)) for it in [*range(hosts), OFFICE]]
    return "echo '" + "\n".join(lines) + "' | ip -batch -"


def make_switches(hosts: int) -> None:
    shell(
        f"ip link set lo up; ip link add switch address {hardware(OFFICE)} up type bridge;"
        f"ip address add {address(OFFICE)}/24 dev switch; ip link add island up type bridge;"
        + neighbours(hosts, "switch")
    )


@dataclass
class Host:
    number: int
    name: str
    area: str
    # Its other keys in the deployment file.
    keys: dict[str, object]
    # Those whose tracks and lamps are wired to it.
    sections: list[int] = field(default_factory=list)
    # Whether the deployment file has it. The others wait for a restore, or have been abandoned by one.
    is_listed: bool = True
    processes: list[Process] = field(default_factory=list)
    keeper: Process = field(init=False)
    # Of a process in its namespaces.
    pid: int = 0

    def describe(self) -> str:
        keys = {"name": self.name, "area": self.area, "address": address(self.number)} | self.keys
        return "[[host]]\n" + "".join(f"{key} = {json.dumps(it)}\n" for key, it in keys.items())

    def install(self, hosts: int) -> None:
        clocks = [f"--{it}={clock_offset_s(self.number)}" for it in ("monotonic", "boottime")]
        boot = "mount -t tmpfs shm /dev/shm; echo $$; exec cat"
        command = ["unshare", "-nmTf", *clocks, "sh", "-ec", boot]
        self.keeper = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.keeper.stdout
        self.pid = int(self.keeper.stdout.readline())
        shell(
            f"ip link add v{self.number} up master switch type veth peer name eth0"
            f" address {hardware(self.number)} netns {self.pid};"
            f'nsenter -t {self.pid} -n sh -ec "ip link set lo up; ip link set eth0 up;'
            f' ip address add {address(self.number)}/24 dev eth0; {neighbours(hosts, "eth0")}"'
        )

    def start(self, command: list[str], log: Path, out: IO[bytes] | None = None) -> Process:
        entered = ["nsenter", "-t", str(self.pid), "-n", "-m", "-T", "-F", "-w", *command]
        with log.open("ab") as file:
            pipe = subprocess.PIPE
            process = subprocess.Popen(entered, stdin=pipe, stdout=out or file, stderr=file)
        self.processes.append(process)
        return process

    def pids(self) -> list[int]:
        return [pid for it in self.processes if it.poll() is None for pid in family(it.pid)]

    def kill(self) -> None:
        send(self.pids(), signal.SIGSTOP)
        send(self.pids(), signal.SIGKILL)
        while self.processes:
            self.processes.pop().wait()

    def plug(self, switch: str) -> None:
        shell(f"ip link set v{self.number} master {switch}")
