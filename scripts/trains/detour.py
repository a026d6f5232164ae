"""Takes the datagrams between a trial's machines round their switch, late and sometimes twice."""

import heapq
import random
import select
import socket
import time
from contextlib import suppress
from multiprocessing import get_context

from .machine import shell

SOL_PACKET, PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING = 263, 15, 23
ALL_PROTOCOLS, IPV4 = 3, 0x800
# A frame follows a header that keeps the state of its checksum.
FRAME = 10
LAST_OF_DESTINATION, PROTOCOL = FRAME + 5, FRAME + 23
# This share of the datagrams comes again, up to so many seconds later.
REPEATED, LATEST_REPEAT = 0.1, 2.0


def forward(tap: socket.socket, most_delay: float, rng: random.Random) -> None:
    waiting: list[tuple[float, bytes]] = []
    while True:
        while waiting and waiting[0][0] <= time.monotonic():
            _, frame = heapq.heappop(waiting)
            # That machine's power may be off.
            with suppress(OSError):
                tap.sendto(frame, (f"v{frame[LAST_OF_DESTINATION] - 1}", IPV4))
        if select.select([tap], [], [], 0.001)[0]:
            frame, (port, kind, *_) = tap.recvfrom(1 << 17)
            if port.startswith("v") and kind == IPV4 and frame[PROTOCOL] == socket.IPPROTO_UDP:
                delays = [most_delay] + [LATEST_REPEAT] * (rng.random() < REPEATED)
                for most in delays:
                    heapq.heappush(waiting, (time.monotonic() + rng.uniform(0, most), frame))


def start_detour(most_delay: float, seed: int) -> None:
    """For the trial's own network namespace. It ends with this process."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS))
    tap.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    tap.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
    shell(
        "nft 'add table bridge detour; add chain bridge detour udps"
        " { type filter hook forward priority 0; };"
        " add rule bridge detour udps ip protocol udp drop'"
    )
    arguments = (tap, most_delay, random.Random(seed))
    get_context("fork").Process(target=forward, args=arguments, daemon=True).start()
