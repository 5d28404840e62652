#!/usr/bin/env python3
"""outpost.py FERRY SEED KEEP: runs outpost.toml on seven hosts, of which the first is 210 ms from the rest.

The bench's own sites delay bytes, and so hide what a cold TCP connection costs. This delays packets between two
network namespaces. Run it as root, under `unshare -n`. It prints the report. See journal/many-members.md.
"""
import fcntl, os, queue, shutil, struct, subprocess, sys, tempfile, threading, time

ferry, seed, keep = sys.argv[1:]
scenario = os.path.join(os.path.dirname(os.path.abspath(__file__)), "outpost.toml")
ONE_WAY, TUNSETIFF, TUN_NO_PI = 0.105, 0x400454CA, 0x1001


def tun(name: bytes) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name, TUN_NO_PI))
    return device


def carry(source: int, target: int) -> None:
    flying: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def take() -> None:
        while True:
            packet = os.read(source, 65536)
            flying.put((time.monotonic() + ONE_WAY, packet))

    def give() -> None:
        while True:
            due, packet = flying.get()
            time.sleep(max(0, due - time.monotonic()))
            os.write(target, packet)

    for job in take, give:
        threading.Thread(target=job, daemon=True).start()


near, far = tun(b"east"), tun(b"south")
holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
assert holder.stdout
holder.stdout.readline()
south = ["nsenter", "-t", str(holder.pid), "-n"]
subprocess.run(["ip", "link", "set", "south", "netns", str(holder.pid)], check=True)
hosts = [f"10.9.0.{i}" for i in range(1, 8)]
sides: list[tuple[list[str], str, list[str]]] = [([], "east", hosts[:1]), (south, "south", hosts[1:])]
for inside, device, addresses in sides:
    steps = ["link set lo up", f"link set {device} up mtu 60000 txqueuelen 10000"]
    for step in steps + [f"addr add {address}/24 dev {device}" for address in addresses]:
        subprocess.run(inside + ["ip"] + step.split(), check=True)
carry(near, far)
carry(far, near)

with tempfile.TemporaryDirectory() as work:
    places = ",".join([hosts[0] + "@east"] + [host + "@south" for host in hosts[1:]])
    subprocess.run([ferry, "bench", "prepare", scenario, "--dir", work + "/net", "--hosts", places, "--seed", seed], check=True)
    parts = []
    for host in hosts:
        shutil.copytree(work + "/net", f"{work}/{host}")
        join = [ferry, "bench", "join", scenario, "--dir", f"{work}/{host}", "--host", host, "--up", "--json"]
        parts.append(subprocess.Popen(join + ["--keep", keep] if host == hosts[0] else south + join))
    sys.exit(max([part.wait() for part in parts]))
