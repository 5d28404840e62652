#!/usr/bin/env python3
"""distant.py FERRY SCENARIO KEEP [HOSTS_A_SITE]: rehearses a trial on separate machines, on one.

Each host is a network namespace with a name and a /dev/shm of its own. There are three sites, as far apart as
scenarios/instant.toml says, and a leader at the first. Run it as root under `unshare -n -m`. It prints the report, and
leaves each host's output and logs in the new directory KEEP.
"""
import fcntl, os, pathlib, queue, shutil, struct, subprocess, sys, tempfile, threading, time

ROUND_TRIPS_MS = {(0, 1): 85, (0, 2): 170, (1, 2): 210}
SITES = "west", "east", "south"
TUNSETIFF, TUN_NO_PI = 0x400454CA, 0x1001


class Namespace:
    def __init__(self) -> None:
        self.holder = subprocess.Popen(
            ["unshare", "-n", "-m", "sh", "-c", "mount -t tmpfs -o size=16g shm /dev/shm; echo; cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.holder.stdout
        self.holder.stdout.readline()
        self.enter = ["nsenter", "-t", str(self.holder.pid), "-n", "-m", "--wd=" + os.getcwd()]
        self.ip("link set lo up")

    def ip(self, *steps: str) -> None:
        subprocess.run(self.enter + ["ip", "-batch", "-"], input="\n".join(steps) + "\n", text=True, check=True)


def tunnel(router: Namespace, to: int) -> int:
    device, name = os.open("/dev/net/tun", os.O_RDWR), f"to{to}"
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_NO_PI))
    subprocess.run(["ip", "link", "set", name, "netns", str(router.holder.pid)], check=True)
    router.ip(f"link set {name} up mtu 60000 txqueuelen 10000", f"route add 10.9.{to}.0/24 dev {name}")
    return device


def delay(source: int, target: int, seconds: float) -> None:
    flying: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def take() -> None:
        while packet := os.read(source, 65536):
            flying.put((time.monotonic() + seconds, packet))

    def give() -> None:
        while True:
            due, packet = flying.get()
            time.sleep(max(0, due - time.monotonic()))
            os.write(target, packet)

    for job in take, give:
        threading.Thread(target=job, daemon=True).start()


def connect(addresses: dict[str, tuple[int, int]]) -> tuple[dict[str, Namespace], list[Namespace]]:
    routers = [Namespace() for _ in SITES]
    for site, router in enumerate(routers):
        router.ip("link add lan mtu 60000 type bridge", f"addr add 10.9.{site}.254/24 dev lan", "link set lan up")
        subprocess.run(router.enter + ["sysctl", "-qw", "net.ipv4.ip_forward=1"], check=True)
    for (a, b), ms in ROUND_TRIPS_MS.items():
        ends = tunnel(routers[a], b), tunnel(routers[b], a)
        delay(ends[0], ends[1], ms / 2000)
        delay(ends[1], ends[0], ms / 2000)
    hosts = {name: Namespace() for name in addresses}
    for name, (site, number) in addresses.items():
        routers[site].ip(f"link add {name} mtu 60000 type veth peer name eth0 mtu 60000 netns {hosts[name].holder.pid}",
                         f"link set {name} master lan up")
        hosts[name].ip(f"addr add 10.9.{site}.{number}/24 dev eth0", "link set eth0 up",
                       f"route add default via 10.9.{site}.254")
    return hosts, routers


ferry, scenario, keep, *size = sys.argv[1:]
addresses = {f"{name}{i}": (site, i + 1) for site, name in enumerate(SITES) for i in range(int(size[0]) if size else 7)}
places = ",".join(f"{name}@{SITES[site]}" for name, (site, _) in addresses.items())
addresses["leader"] = 0, 250
os.makedirs(keep)
with tempfile.TemporaryDirectory() as work:
    names = "".join(f"10.9.{site}.{number} {name}\n" for name, (site, number) in addresses.items())
    pathlib.Path(work, "hosts").write_text("127.0.0.1 localhost\n" + names)
    subprocess.run(["mount", "--bind", work + "/hosts", "/etc/hosts"], check=True)
    hosts, routers = connect(addresses)
    prepare = [ferry, "bench", "prepare", scenario, "--dir", work + "/net", "--hosts", places, "--leader", "leader"]
    subprocess.run(prepare, check=True)
    parts = []
    for name, host in hosts.items():
        shutil.copytree(work + "/net", f"{work}/{name}")
        join = [ferry, "bench", "join", scenario, "--dir", f"{work}/{name}", "--host", name, "--up", "--json"]
        with open(f"{keep}/{name}.out", "w") as out:
            parts.append(subprocess.Popen(host.enter + join + ["--keep", f"{keep}/{name}"], stderr=out))
    sys.exit(max([part.wait() for part in parts]))
