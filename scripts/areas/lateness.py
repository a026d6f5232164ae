"""Makes the datagrams from one host to some others late, and repeats some of them."""

import heapq
import random
import select
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from trains.machine import shell

from .host import Host, address

ETHERNET_BYTES, EVERY_PROTOCOL, UDP = 14, 3, 17
# The hop limit of a copy, by which its reader tells it from the original.
COPY = 40


def copy_of(frame: bytes, readers: set[bytes]) -> bytes | None:
    """The IP packet of a whole datagram to one of `readers`. It has no UDP checksum."""
    packet = bytearray(frame[ETHERNET_BYTES:])
    if frame[12:15] != b"\x08\x00\x45" or packet[9] != UDP or bytes(packet[16:20]) not in readers:
        return None
    packet[8], packet[26:28] = COPY, bytes(2)
    return bytes(packet)


def forward(
    tap: socket.socket, readers: set[bytes], rng: random.Random, is_over: threading.Event
) -> None:
    delay_s, queue = rng.choice((0.03, 0.1, 0.25, 0.6)), list[tuple[float, bytes]]()
    with tap, socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as out:
        while queue or not is_over.is_set():
            has_frame = select.select([tap], [], [], 0.002)[0]
            packet = copy_of(tap.recv(2048), readers) if has_frame else None
            if packet and not is_over.is_set():
                for times in rng.choice([(1,), (1,), (1, 5)]):
                    due = time.monotonic() + times * delay_s * rng.uniform(0.5, 1)
                    heapq.heappush(queue, (due, packet))
            while queue and queue[0][0] <= time.monotonic():
                packet = heapq.heappop(queue)[1]
                with suppress(OSError):
                    out.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))


@contextmanager
def delay(host: Host, readers: list[Host], rng: random.Random) -> Iterator[None]:
    """The copies that are under way at its end still arrive, after newer datagrams."""
    table = f"ip late{host.number}"

    def at_readers(rules: str) -> None:
        for reader in readers:
            shell(f"nsenter -t {reader.pid} -n nft '{rules}'")

    tap, is_over = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), threading.Event()
    tap.bind((f"v{host.number}", EVERY_PROTOCOL))
    addresses = {socket.inet_aton(address(it.number)) for it in readers}
    own_rng = random.Random(rng.random())
    threading.Thread(target=forward, args=(tap, addresses, own_rng, is_over), daemon=True).start()
    at_readers(
        f"add table {table}; add chain {table} input {{ type filter hook input priority 0; }};"
        f" add rule {table} input ip saddr {address(host.number)} ip protocol udp ip ttl != {COPY} drop"
    )
    yield
    at_readers(f"delete table {table}")
    is_over.set()
