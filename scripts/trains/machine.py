"""A machine made of namespaces, with its own network, clock, shared memory and disk."""

import fcntl
import os
import signal
import struct
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

LOOP_MAJOR = 7
FREEZE, THAW, SHUT_DOWN = 0xC0045877, 0xC0045878, 0x8004587D
WITHOUT_FLUSHING = struct.pack("I", 2)


class TrialError(Exception):
    """The trial cannot go on."""


def shell(command: str) -> str:
    return subprocess.check_output(["sh", "-ec", command], text=True)


def wait_for(what: str, holds: Callable[[], object], seconds: float = 60) -> None:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise TrialError(f"waited {seconds} s for {what}")
        time.sleep(0.05)


def send(pids: Iterable[int], what: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, what)


def family(pid: int) -> list[int]:
    """A process and all its descendants."""
    found = [pid]
    with suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                for child in (task / "children").read_text().split():
                    found += family(int(child))
    return found


def make_switch() -> None:
    shell(
        "ip link set lo up; ip link add switch up type bridge;"
        "ip address add 198.18.0.200/24 dev switch"
    )


class Machine:
    def __init__(self, number: int, work: Path) -> None:
        self.number, self.address = number, f"198.18.0.{number + 1}"
        self.disk, self.image = work / f"disk{number}", work / f"disk{number}.image"
        self.data, self.log = self.disk / "data", work / f"h{number}.log"
        self.processes: list[subprocess.Popen[bytes]] = []
        # The process that keeps the namespaces, or 0 while the power is off.
        self.keeper = self.clock_offset = 0
        self.disk.mkdir()
        shell(f"truncate -s 2G '{self.image}'; mkfs.ext4 -q -J size=16 -N 4000 '{self.image}'")

    def boot_ms(self) -> int:
        """What its boot clock reads."""
        return int((time.clock_gettime(time.CLOCK_BOOTTIME) + self.clock_offset) * 1000)

    def power_on(self) -> None:
        offset = self.clock_offset = 100 * (self.number + 1) - int(time.monotonic())
        boot = (
            f"mount -t tmpfs shm /dev/shm; mount -o loop,noinit_itable '{self.image}' '{self.disk}';"
            "echo $$; exec cat"
        )
        clocks = [f"--monotonic={offset}", f"--boottime={offset}"]
        command = ["unshare", "-nmTf", *clocks, "sh", "-ec", boot]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert process.stdout
        self.processes, self.keeper = [process], int(process.stdout.readline())
        shell(
            f"ip link add v{self.number} up master switch type veth peer name eth0"
            f" address 02:00:00:00:00:0{self.number + 1} netns {self.keeper}"
        )
        self.configure(
            f"ip link set lo up; ip link set eth0 up; ip address add {self.address}/24 dev eth0"
        )

    def power_off(self) -> None:
        """No connection is closed, and what was not synced is lost."""
        if not self.keeper:
            return
        self.tell_disk(THAW)
        send(self.pids(), signal.SIGSTOP)
        shell(f"ip link delete v{self.number}")
        self.tell_disk(SHUT_DOWN)
        send(self.pids(), signal.SIGKILL)
        for process in self.processes:
            process.wait()
        self.keeper = 0
        wait_for("a disk to be let go", lambda: not shell(f"losetup -j '{self.image}'"))

    def start(self, *command: str | Path, is_quiet: bool = False) -> subprocess.Popen[bytes]:
        with open(os.devnull if is_quiet else self.log, "ab") as log:
            entered = ["nsenter", "-t", str(self.keeper), "-n", "-m", "-T", "-F", *command]
            process = subprocess.Popen(entered, stdin=subprocess.PIPE, stdout=log, stderr=log)
        self.processes = [it for it in self.processes if it.poll() is None] + [process]
        return process

    def pids(self) -> list[int]:
        return [pid for it in self.processes if it.poll() is None for pid in family(it.pid)]

    def configure(self, commands: str) -> None:
        shell(f'nsenter -t {self.keeper} -n sh -ec "{commands}"')

    def drop(self, hook: str, condition: str = "") -> None:
        """Loses packets between this machine and others, at the `input` or the `output` hook."""
        self.configure(
            f"nft 'add table ip cut; add chain ip cut {hook} {{ type filter hook {hook} priority 0; }};"
            f" add rule ip cut {hook} {hook[0]}ifname eth0 {condition} drop'"
        )

    def mend(self) -> None:
        self.configure("nft flush ruleset")

    def tell_disk(self, request: int) -> None:
        disk = os.open(f"/proc/{self.keeper}/root{self.disk}", os.O_RDONLY)
        try:
            device = os.fstat(disk).st_dev
            if os.major(device) != LOOP_MAJOR or device == self.image.stat().st_dev:
                raise TrialError(f"{self.disk} is not this machine's own disk")
            # Thawing a disk that is not frozen is an error.
            with suppress(*[OSError] * (request == THAW)):
                fcntl.ioctl(disk, request, WITHOUT_FLUSHING)
        finally:
            os.close(disk)
