"""The faults of a trial. Each is undone before it returns."""

import random
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP
from time import sleep

from .machine import FREEZE, THAW, TrialError, family, send
from .railway import Railway
from .record import FOREVER, HOSTS, YARDS, Fault, Plan

Strike = Callable[[Railway, int, float], None]


def pause(pids: list[int], seconds: float) -> None:
    send(pids, SIGSTOP)
    sleep(seconds)
    send(pids, SIGCONT)


def nodes(railway: Railway, host: int, role: str) -> list[int]:
    found = []
    for pid in family(railway.hosts[host].pid):
        with suppress(OSError):
            if role in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                found.append(pid)
    return found


def kill_controllers(railway: Railway, host: int, _seconds: float) -> None:
    send(nodes(railway, host, "controller"), SIGKILL)


def pause_controllers(railway: Railway, host: int, seconds: float) -> None:
    pause(nodes(railway, host, "controller"), seconds)


def kill_host(railway: Railway, host: int, seconds: float) -> None:
    send(family(railway.hosts[host].pid), SIGKILL)
    railway.hosts[host].wait()
    sleep(seconds)
    railway.start_host(host)


def stop_host(railway: Railway, host: int, seconds: float) -> None:
    railway.hosts[host].terminate()
    railway.hosts[host].wait()
    sleep(seconds)
    railway.start_host(host)


def pause_machine(railway: Railway, host: int, seconds: float) -> None:
    pause(railway.machines[host].pids(), seconds)


def cut_power(railway: Railway, host: int, seconds: float) -> None:
    railway.machines[host].power_off()
    sleep(seconds)
    railway.machines[host].power_on()
    railway.start_host(host)


def lose_packets(
    railway: Railway, host: int, seconds: float, *hooks: str, share: int = 100
) -> None:
    for hook in hooks:
        railway.machines[host].drop(hook, f"numgen random mod 100 le {share - 1}")
    sleep(seconds)
    railway.machines[host].mend()


def cut_off(railway: Railway, host: int, seconds: float) -> None:
    lose_packets(railway, host, seconds, "input", "output")


def deafen(railway: Railway, host: int, seconds: float) -> None:
    lose_packets(railway, host, seconds, "input")


def mute(railway: Railway, host: int, seconds: float) -> None:
    lose_packets(railway, host, seconds, "output")


def lose_a_third(railway: Railway, host: int, seconds: float) -> None:
    lose_packets(railway, host, seconds, "input", "output", share=33)


def freeze_disk(railway: Railway, host: int, seconds: float) -> None:
    railway.machines[host].tell_disk(FREEZE)
    sleep(seconds)
    railway.machines[host].tell_disk(THAW)


def switch(railway: Railway, host: int, _seconds: float) -> None:
    railway.ask("switch", "--host", f"h{host}", may_fail=True)


def silence_sensors(railway: Railway, host: int, seconds: float) -> None:
    railway.silent.add(host)
    sleep(seconds)
    railway.silent.remove(host)


def stutter(railway: Railway, host: int, _seconds: float) -> None:
    """A silence that is no lapse, and in which a short train may pass unseen."""
    silence_sensors(railway, host, 0.07)


def pause_drivers(railway: Railway, host: int, seconds: float) -> None:
    pause([it.pid for it in railway.drivers_of(host)], seconds)


def kill_drivers(railway: Railway, host: int, seconds: float) -> None:
    for process in railway.drivers_of(host):
        process.kill()
        process.wait()
    sleep(seconds)
    railway.start_drivers(host)


def slow_disk(railway: Railway, host: int, seconds: float) -> None:
    """Each commit of a recorder takes a tenth of that time, for three seconds."""
    delay = f"--inject=fdatasync:delay_exit={round(seconds * 100)}ms"
    for pid in nodes(railway, host, "recorder"):
        command = ["timeout", "3", "strace", f"--attach={pid}", "--trace=fdatasync", delay]
        subprocess.run(command, capture_output=True, check=False)


# These leave every host and every driver up.
MILD: list[Strike] = [kill_controllers, pause_controllers, lose_a_third, slow_disk]
OF_HOSTS: list[Strike] = [
    *MILD,
    *(kill_host, stop_host, pause_machine, cut_power, cut_off, deafen, mute, freeze_disk),
]
OTHERS: list[Strike] = [switch, silence_sensors, pause_drivers, kill_drivers]
STRIKES = {it.__name__: it for it in OF_HOSTS + OTHERS}
MOVES = ["move", "interrupted_move", "troubled_move"]
KINDS = [*STRIKES, *MOVES]
SECONDS = (0.01, 0.08, 0.15, 0.25, 0.4, 0.7, 1.5, 2.5)


def draw_hosts(rng: random.Random, sources: int) -> list[list[int]]:
    """A home of its own for each yard, and any other host for its standby."""
    homes = rng.sample(range(HOSTS), YARDS)
    return [[home, (home + rng.randrange(1, HOSTS)) % HOSTS][:sources] for home in homes]


def move(railway: Railway, kind: str, fault: Fault, rng: random.Random) -> None:
    """Gives the yards other hosts. If the first `change` is made to fail, it is repeated."""
    last = railway.record.plans[-1].hosts
    while (hosts := draw_hosts(rng, len(last[0]))) == last:
        pass
    fault.name = f"{kind} from {last} to {hosts}"
    plan = Plan(railway.now(), FOREVER, hosts)
    railway.record.plans.append(plan)
    change = railway.start_change(hosts)
    if kind != "move":
        sleep(rng.uniform(0.2, 2.5))
        if kind == "interrupted_move":
            change.send_signal(rng.choice((SIGINT, SIGKILL)))
        else:
            strike = rng.choice([*MILD, stutter, stutter])
            host, seconds = rng.randrange(HOSTS), rng.choice(SECONDS)
            fault.name += f" with {strike.__name__} h{host} {seconds} s"
            fault.absent = [host] if strike in OF_HOSTS else []
            strike(railway, host, seconds)
        if change.wait():
            sleep(rng.choice(SECONDS))
            change = railway.start_change(hosts)
    if change.wait():
        raise TrialError("`change` failed: see change.log")
    plan.done = railway.now()


def strike_hosts(railway: Railway, strikes: list[Strike], fault: Fault, rng: random.Random) -> None:
    """Strikes a host of some yard, that host and its partner, or all hosts alike."""
    hosts = rng.choice(railway.record.plans[-1].hosts)
    order = rng.sample(hosts, len(hosts)) + [it for it in range(HOSTS) if it not in hosts]
    victims = order[: rng.choice((1, 1, 2, 2, 2, HOSTS))]
    common = rng.choice(strikes) if len(victims) == HOSTS else None
    drawn = [(common or rng.choice(strikes), it, rng.choice(SECONDS)) for it in victims]
    fault.name = ", ".join(f"{it.__name__} h{host} {seconds} s" for it, host, seconds in drawn)
    fault.absent = [host for it, host, _ in drawn if it in OF_HOSTS]
    fault.stalled = [host for it, host, _ in drawn if it is pause_machine]
    with ThreadPoolExecutor(HOSTS) as pool:
        running = []
        for strike, host, seconds in drawn:
            running.append(pool.submit(strike, railway, host, seconds))
            sleep(0 if common else rng.choice((0, 0, 0.1, 0.3, 1)))
        for each in running:
            each.result()


def inject(railway: Railway, kinds: list[str], rng: random.Random) -> None:
    """Injects a fault of one of these kinds, and waits until the deployment is healthy again."""
    kind = rng.choice(kinds)
    fault = Fault(kind, railway.now(), FOREVER)
    railway.record.faults.append(fault)
    if kind in MOVES:
        move(railway, kind, fault, rng)
    else:
        strike_hosts(railway, [STRIKES[it] for it in kinds if it in STRIKES], fault, rng)
    sleep(0.2)
    railway.await_health()
    fault.ended = railway.now()
