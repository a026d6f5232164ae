"""What happens to the railway."""

import random
import re
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from time import sleep

from trains.machine import TrialError, send, shell, wait_for

from .host import Host, address
from .lateness import delay
from .railway import Railway, append
from .record import now

OUTAGES = ["killed", "frozen", "cut_off"]
LINK_FAULTS = ["one_way", "late", "late", "linker_killed", "linker_frozen"]


@contextmanager
def lose(railway: Railway, hosts: list[Host], how: str) -> Iterator[None]:
    pids = [pid for it in hosts for pid in it.pids()]
    send(pids * (how != "cut_off"), SIGSTOP)
    for host in hosts:
        if how == "killed":
            host.kill()
        elif how == "cut_off":
            host.plug("island")
    yield
    if how == "killed":
        railway.start(hosts)
    elif how == "frozen":
        send(pids, SIGCONT)
    else:
        for host in hosts:
            host.plug("switch")


def change(railway: Railway, area: str) -> None:
    append("model.lus", f"-- {now()}\n")
    with railway.deed("change", area, parts=False):
        railway.plan(f"change --bundles bundles --area {area} --yes")


def rename(railway: Railway, source: int, areas: list[str]) -> None:
    """Two outputs of a section trade names, and the areas of their links change in this order."""
    for path in map(Path, ["model.lus", "links.csv"]):
        pattern, text = rf"\btwin([12])_{source}\b", path.read_text()
        path.write_text(re.sub(pattern, lambda it: f"twin{3 - int(it[1])}_{source}", text))
    for area in areas:
        change(railway, area)
        sleep(1.5)


def stop(railway: Railway, area: str) -> None:
    railway.ask(area, "stop")
    for host in railway.hosts_of(area):
        host.kill()


def operate(railway: Railway, area: str, reserve: list[Host]) -> None:
    """Changes an area, takes it out and puts it back, and restores it on other machines.

    The abandoned machines then come back.
    """
    hosts = railway.hosts_of(area)
    change(railway, area)
    sleep(3)
    with railway.deed("stopped", area, parts=True):
        stop(railway, area)
        sleep(2)
    railway.start(hosts)
    railway.await_health(area, but_for_links=True)
    railway.ask(area, "backup --out backup")
    sleep(4)
    with railway.deed("restored", area, parts=True):
        # No link may show a tick that is in neither the export nor the backup.
        others = [it for it in railway.hosts if it.area != area]
        with part(hosts, others):
            sleep(0.5)
            railway.export(area)
            stop(railway, area)
        Path(f"bundles/areas/{area}").rename("abandoned")
        for host in hosts + reserve:
            host.is_listed = not host.is_listed
        railway.plan(f"bundle --area {area} --from backup --out bundles")
        railway.start(reserve)
        railway.run("begin --bundles bundles")
    railway.await_health(area, but_for_links=True)
    sleep(2)
    railway.start(hosts)

    def is_noticed() -> bool:
        return "abandoned_area" in railway.run("status --dir bundles/client --json", True)

    wait_for("a neighbour to hear the abandoned machines", is_noticed)
    sleep(5)
    for host in hosts:
        host.kill()


@contextmanager
def part(hosts: list[Host], others: list[Host]) -> Iterator[None]:
    """Loses all that `hosts` send to `others`."""

    def route(verb: str) -> None:
        lines = "\n".join(f"route {verb} blackhole {address(it.number)}" for it in others)
        for host in hosts:
            shell(f"echo '{lines}' | nsenter -t {host.pid} -n ip -batch -")

    route("add")
    yield
    route("delete")


def add_spare(railway: Railway, area: str) -> None:
    """Wired standbys do not move, so no two of the area's recorders may share a wired pair."""
    for host in railway.hosts_of(area)[1:]:
        host.keys["recorders"] = False
    railway.add_host(area, "d", controllers=[])
    railway.add_host(area, "e", controllers=[])
    railway.add_host(area, "s", spare=True)


def destroy(railway: Railway, host: Host) -> None:
    """It refuses no connection, as after a fire."""
    with railway.deed("host_dies", host.area, parts=False):
        host.plug("island")
        host.kill()
        shutil.rmtree(f"data/{host.name}")
    sleep(3)


def lose_two_recorders(railway: Railway, area: str) -> None:
    first, _, _, second, *_ = railway.hosts_of(area)
    ticks = min(it["saved"] for it in railway.status(area)["streams"])
    saved = railway.ask(area, f"export --to {ticks}")
    destroy(railway, first)
    with railway.deed("repair", area, parts=False):
        wait_for("a repair", lambda: f"{area}: repaired" in Path("logs/repair").read_text())
    sleep(3)
    destroy(railway, second)
    if railway.ask(area, f"export --to {ticks}") != saved:
        raise TrialError(f"{area} has lost saved values")


def outage(railway: Railway, seconds: int, kinds: list[str]) -> None:
    """Every second area from the third on is lost, one in each way. The others are worked on."""
    add_spare(railway, railway.areas[0])
    reserve = railway.add_reserve(railway.areas[1])
    railway.begin()
    with ExitStack() as service:
        command = [railway.binary, "repair", "--bundles", "bundles", "--after", "4s"]
        log = service.enter_context(open("logs/repair", "wb"))
        service.callback(subprocess.Popen(command, stdout=log, stderr=log).kill)
        with ExitStack() as lost:
            for how, area in zip(kinds, railway.areas[2::2], strict=False):
                deed = railway.deed(how, area, parts=True, pauses=how != "cut_off")
                deed.__enter__()
                lost.enter_context(lose(railway, railway.hosts_of(area), how))
                # It ends before the first step of the area's return.
                lost.push(deed)
            end = now() + 1000 * seconds
            sleep(2)
            for view in ("status", "events"):
                began = now()
                Path(f"{view}.txt").write_text(railway.run(f"{view} --dir bundles/client", True))
                print(f"`{view}` of the railway took {now() - began} ms")
            operate(railway, railway.areas[1], reserve)
            sleep(3)
            lose_two_recorders(railway, railway.areas[0])
            sleep(max(0, end - now()) / 1000)
    for area in railway.areas[1:]:
        railway.await_health(area)


def storm(railway: Railway, seconds: int, rng: random.Random) -> None:
    """Faults at both ends of one boundary at a time, and changes and renames."""
    railway.begin()
    while now() < railway.record.began + 1000 * seconds:
        boundary = rng.choice(railway.record.boundaries())
        ends = [[it for it in railway.hosts if n in it.sections] for n in boundary]
        areas = [it[0].area for it in ends]
        with ExitStack() as faults:
            for area in areas:
                faults.enter_context(railway.deed("storm", area, parts=True))
            for host in rng.sample(ends[0] + ends[1], rng.randint(1, 3)):
                how = rng.choice([*OUTAGES, *LINK_FAULTS])
                append("logs/storm", f"{now()} {host.name} {how}\n")
                if how in OUTAGES:
                    faults.enter_context(lose(railway, [host], how))
                elif how == "one_way":
                    faults.enter_context(part([host], rng.sample(ends[host in ends[0]], 1)))
                elif how == "late":
                    faults.enter_context(delay(host, ends[host in ends[0]], rng))
                else:
                    send(pids := linkers(host), SIGKILL if how == "linker_killed" else SIGSTOP)
                    faults.callback(send, pids * (how == "linker_frozen"), SIGCONT)
                sleep(rng.choice((0.02, 0.1, 0.3, 0.7, 1.5)))
        for area in areas:
            railway.await_health(area)
        if (chance := rng.random()) < 0.25:
            change(railway, rng.choice(areas))
        elif chance < 0.5:
            append("logs/storm", f"{now()} {boundary[1]} renamed\n")
            rename(railway, boundary[1], rng.sample(areas, 2))


def linkers(host: Host) -> list[int]:
    found = []
    for pid in host.pids():
        with suppress(OSError):
            found += [pid] * (b"linker" in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"))
    return found
