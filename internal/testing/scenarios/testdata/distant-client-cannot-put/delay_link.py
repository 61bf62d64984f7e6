"""Reflects the packets of TUN device delay0 with exchanged IPv4 addresses. Usage: delay_link.py DELAY_MILLISECONDS"""
import collections, fcntl, os, select, struct, sys, time

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
delay_seconds = float(sys.argv[1]) / 1000
device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"delay0", IFF_TUN | IFF_NO_PI))
queue = collections.deque()
while True:
    while queue and queue[0][0] <= time.monotonic():
        os.write(device, queue.popleft()[1])
    if select.select([device], [], [], max(queue[0][0] - time.monotonic(), 0) if queue else None)[0]:
        packet = os.read(device, 2048)
        if packet[0] >> 4 == 4:
            queue.append((time.monotonic() + delay_seconds, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
