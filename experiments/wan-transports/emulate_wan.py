"""Runs a command behind an emulated WAN link. Start it with `unshare --net`, as root.

Usage: unshare --net python3 emulate_wan.py LOSS_PERCENT COMMAND...

Packets to REFLECTOR_ADDRESS come back to this host after a rate limit, a delay and random loss,
with source and destination exchanged. For kernels without netem.
"""

import fcntl
import heapq
import os
import random
import select
import struct
import subprocess
import sys
import time

LOCAL_ADDRESS = "10.9.0.1"
REFLECTOR_ADDRESS = "10.9.0.2"
ONE_WAY_DELAY_S = 0.040
BYTES_PER_S = 200e6 / 8
QUEUE_DELAY_MAX_S = 0.160
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001


def open_device() -> int:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"wan", IFF_TUN_NO_PI))
    subprocess.run(["ip", "address", "add", f"{LOCAL_ADDRESS}/24", "dev", "wan"], check=True)
    subprocess.run(["ip", "link", "set", "wan", "up", "txqueuelen", "10000"], check=True)
    return device


def main() -> int:
    loss_probability = float(sys.argv[1]) / 100
    device = open_device()
    environment = {**os.environ, "REFLECTOR_ADDRESS": REFLECTOR_ADDRESS}
    process = subprocess.Popen(sys.argv[2:], env=environment)
    in_flight: list[tuple[float, bytes]] = []
    busy_until = [0.0, 0.0]
    while process.poll() is None:
        timeout_s = max(0.0, in_flight[0][0] - time.monotonic()) if in_flight else 0.1
        readable = select.select([device], [], [], timeout_s)[0]
        now = time.monotonic()
        while in_flight and in_flight[0][0] <= now:
            os.write(device, heapq.heappop(in_flight)[1])
        if not readable:
            continue
        packet = os.read(device, 2048)
        # The listener's port is the lowest, so the order of the ports gives the direction.
        direction = int(packet[20:22] < packet[22:24])
        is_queue_full = busy_until[direction] - now > QUEUE_DELAY_MAX_S
        if packet[0] != 0x45 or is_queue_full or random.random() < loss_probability:
            continue
        busy_until[direction] = max(now, busy_until[direction]) + len(packet) / BYTES_PER_S
        reflected = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
        heapq.heappush(in_flight, (busy_until[direction] + ONE_WAY_DELAY_S, reflected))
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
