"""distant_device.py ROUTE COMMAND...: runs a gateway in this network, and a device at 10.9.1.2:5020 in another.

ROUTE is cable, router, tun or tap. It prints the first coil of each of fifty writes. Run it in a network of its own.
"""

import ctypes
import fcntl
import os
import socket
import struct
import subprocess
import sys
import threading

CLONE_NEWNET, TUNSETIFF = 0x40000000, 0x400454CA
TUNNELS = {"tun": 0x1001, "tap": 0x1002}
route, *command = sys.argv[1:]


def ip(line: str) -> None:
    subprocess.run(["ip", *line.split()], check=True)


def tunnel(name: str) -> int:
    end = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH", name.encode(), TUNNELS[route]))
    return end


def carry(source: int, sink: int) -> None:
    while True:
        packet = os.read(source, 2000)
        try:
            os.write(sink, packet)
        except OSError:
            continue


def enter(network: int) -> None:
    if ctypes.CDLL(None).setns(network, CLONE_NEWNET) != 0:
        sys.exit("cannot enter the network")


near = os.open("/proc/self/ns/net", os.O_RDONLY)
if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
    sys.exit("cannot make a network")
if route in TUNNELS:
    far_end = tunnel("far")
else:
    ip(f"link add far type veth peer name near netns /proc/{os.getpid()}/fd/{near}")
for line in ["addr add 10.9.1.2/24 dev far", "addr add 10.9.0.2/24 dev far", "link set far up"]:
    ip(line)
listener = socket.create_server(("10.9.1.2", 5020))

enter(near)
if route in TUNNELS:
    near_end = tunnel("near")
    for ends in [(near_end, far_end), (far_end, near_end)]:
        threading.Thread(target=carry, args=ends, daemon=True).start()
ip(f"addr add 10.9.{0 if route == 'router' else 1}.1/24 dev near")
ip("link set near up")
if route == "router":
    ip("route add default via 10.9.0.2")

gateway = subprocess.Popen([*command, f"--parent={os.getpid()}"])
writes = 0
while writes < 50:
    connection, _ = listener.accept()
    with connection:
        try:
            while writes < 50 and len(frame := connection.recv(14, socket.MSG_WAITALL)) == 14:
                connection.sendall(frame[:5] + b"\x06" + frame[6:12])
                print(frame[13], flush=True)
                writes += 1
        except OSError:
            continue
gateway.kill()
gateway.wait()
