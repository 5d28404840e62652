#!/usr/bin/env python3
"""Runs the audit on twelve imitated hosts. See README.md."""
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Hosts = Sequence[int]
Direction = tuple[Hosts, Hosts]

ROOT = Path(__file__).resolve().parents[2]
SIMS, VALIDATORS, GATEWAYS, TENTH, RELAYS, LOAD = [0, 1, 2], [3, 4, 5, 6], [7, 8], [9], [10, 11], 12
HOSTS = range(LOAD)

SHIFTER = """package main

import ("os"; "strconv"; "time")

func init() {
	read := func() {
		text, _ := os.ReadFile(os.Getenv("CLOCK_FILE"))
		if seconds, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			time.Shift = seconds
		}
	}
	read()
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			read()
		}
	}()
}
"""

processes: dict[int, list[list[str]]] = {host: [] for host in [*HOSTS, LOAD]}
running: dict[int, list[subprocess.Popen[bytes]]] = {host: [] for host in HOSTS}
cuts: list[tuple[int, int]] = []


def sh(command: str) -> str:
    return subprocess.check_output(command, shell=True, text=True)


def address(host: int) -> str:
    return f"127.0.1.{host + 1}"


def user(host: int) -> int:
    return 0 if host == LOAD else 2000 + host


def build(skip_syncs: bool) -> None:
    """Builds the audit with a wall clock that a file can move."""
    source = Path(sh(f"go -C {ROOT} env GOROOT").strip()) / "src"
    texts = {ROOT / "harness/audit/shift.go": SHIFTER}

    def patch(path: Path, old: str, new: str) -> None:
        text = path.read_text()
        assert old in text, f"{path} has changed"
        texts[path] = text.replace(old, new)

    now = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
    patch(source / "time/time.go", now, f"var Shift int64\n\n{now}\tsec += Shift\n")
    if skip_syncs:
        patch(ROOT / "internal/storage/store/log.go", "l.file.SyncData()", "error(nil)")
        patch(ROOT / "internal/engine/watermark/watermark.go", "f.file.SyncData()", "error(nil)")
    overlay = {}
    for n, (path, text) in enumerate(texts.items()):
        overlay[str(path)] = os.path.abspath(f"overlay{n}.txt")
        Path(overlay[str(path)]).write_text(text)
    Path("overlay.json").write_text(json.dumps({"Replace": overlay}))
    sh(f"go -C {ROOT} build -overlay $PWD/overlay.json -o $PWD/audit ./harness/audit")


def plan(large_blocks: bool) -> None:
    def hosts(numbers: Hosts) -> str:
        return ",".join(map(address, numbers))

    sh(f"./audit plan -dir net -sims 3 -comets 2 -relays 30 -node-hosts {hosts(SIMS + VALIDATORS * 2)}"
       f" -gateway-hosts {hosts(GATEWAYS)} -relay-hosts {hosts(TENTH + (RELAYS * 5)[:9])} -own-host {address(LOAD)}"
       " -archive $PWD/archive")
    if large_blocks:
        for path in Path("net/network.toml"), Path("net/own/network.toml"):
            text = path.read_text().replace("block_ms = 500\n", "block_ms = 2000\n", 2)
            path.write_text(text.replace("block_steps = 20000\n", "block_steps = 200000\n", 2))
    network = tomllib.loads(Path("net/network.toml").read_text())
    numbers = {address(host): host for host in [*HOSTS, LOAD]}
    for ledger in network["ledgers"]:
        for role, field in ("ledger", "nodes"), ("gateway", "gateways"):
            for process in ledger[field]:
                processes[numbers[process["address"].split(":")[0]]].append([role, process["name"]])
    for relay in network["relays"]:
        processes[numbers[relay["host"]]].append(["relay", relay["name"]])


def wire() -> None:
    """Gives each host's user a source address of its own, and lets rules come before local delivery."""
    sh("ip link set lo up && ip rule add pref 1000 lookup local && ip rule del pref 0")
    for host in [*HOSTS, LOAD]:
        sh(f"ip addr add {address(host)}/32 dev lo"
           f" && ip rule add pref 100 uidrange {user(host)}-{user(host)} lookup {100 + host}"
           f" && ip route add local 127.0.0.0/8 dev lo src {address(host)} table {100 + host}")


def install(hosts: Hosts) -> None:
    for h in hosts:
        sh(f"mkdir -p {h} && truncate -s 4G {h}.img && mkfs.ext4 -q {h}.img && mount -o loop {h}.img {h}"
           f" && cp -r net {h}/net && chown -R {user(h)} {h} && sync -f {h}")
    start(hosts)


def start(hosts: Hosts) -> None:
    for host in hosts:
        for role, name in processes[host]:
            env = {"GOMAXPROCS": "4" if role == "ledger" else "2", "CLOCK_FILE": f"{host}.clock"}
            with open(f"{name}.log", "a") as log:
                # The hosts' users share the archive, whose files are private to the one that wrote them.
                command = f"setpriv --reuid {user(host)} --inh-caps +dac_override --ambient-caps +dac_override"
                command += f" ./audit {role} {name} --dir {host}/net"
                running[host].append(subprocess.Popen(command.split(), stdout=log, stderr=log, env=env))


def send(hosts: Hosts, number: int) -> None:
    for host in hosts:
        for process in running[host]:
            process.send_signal(number)


def pause(hosts: Hosts) -> None:
    send(hosts, signal.SIGSTOP)


def resume(hosts: Hosts) -> None:
    send(hosts, signal.SIGCONT)


def kill(hosts: Hosts) -> list[object]:
    """Returns the processes that had ended by themselves."""
    send(hosts, signal.SIGKILL)
    ended: list[object] = [p.args for host in hosts for p in running[host] if p.wait() != -signal.SIGKILL]
    for host in hosts:
        running[host] = []
    return ended


def unplug(hosts: Hosts) -> None:
    """A copy of a mounted image holds only what its filesystem has written out."""
    def drop(h: int) -> int:
        before = int(sh(f"du -sb {h}/net").split()[0])
        sh(f"cp --sparse=always {h}.img {h}.new && umount {h} && mv {h}.new {h}.img && mount -o loop {h}.img {h}")
        return before - int(sh(f"du -sb {h}/net").split()[0])

    assert not kill(hosts), "a process had ended by itself"
    print("   bytes lost:", list(ThreadPoolExecutor().map(drop, hosts)), flush=True)


def destroy(hosts: Hosts) -> None:
    assert not kill(hosts), "a process had ended by itself"
    for h in hosts:
        sh(f"umount {h} && rm {h}.img")


def replace(hosts: Hosts) -> None:
    destroy(hosts)
    install(hosts)


def back_up(hosts: Hosts) -> None:
    pause(hosts)
    for h in hosts:
        sh(f"rm -rf {h}.backup && cp -a {h}/net {h}.backup")
    resume(hosts)


def restore(hosts: Hosts) -> None:
    """Puts back old data and old keys, but for the last signature, as the manual says."""
    assert not kill(hosts), "a process had ended by itself"
    for h in hosts:
        sh(f"rm -r {h}/net && cp -a {h}.backup {h}/net && rm -f {h}/net/keys/processes/*/last-signed && sync -f {h}")
    start(hosts)


def move_archive(old: str, new: str) -> None:
    os.rename(old, new)


def clock(hosts: Hosts, seconds: int) -> None:
    for host in hosts:
        Path(f"{host}.clock").write_text(str(seconds))


def rules(verb: str) -> None:
    lines = "".join(f"rule {verb} pref 10 from {address(a)} to {address(b)} blackhole\n" for a, b in cuts)
    subprocess.run(["ip", "-batch", "-"], input=lines, text=True, check=True)


def cut(*directions: Direction) -> None:
    """Drops what each direction's first hosts send to its second."""
    cuts.extend((a, b) for senders, receivers in directions for a in senders for b in receivers)
    rules("add")


def heal() -> None:
    rules("del")
    cuts.clear()


def out_of(hosts: Hosts) -> Direction:
    return hosts, [host for host in [*HOSTS, LOAD] if host not in hosts]


def into(hosts: Hosts) -> Direction:
    return out_of(hosts)[::-1]


# sim-0 is at its peak for the first 36 s, and comet-0 for the next 36.
FAULTS: list[tuple[Any, ...]] = [
    (20, unplug, [0]), (23, start, [0]),
    (48, unplug, [3]), (51, start, [3]),
    (58, unplug, VALIDATORS), (61, start, VALIDATORS),
    (76, clock, [0, 3, 10], 60), (76, clock, [1, 7], -60), (88, clock, [0, 3], 0),
    (90, clock, VALIDATORS, -40), (100, clock, list(HOSTS), 0),
    (104, pause, [1, 5, 8]), (112, resume, [1, 5, 8]),
    (116, pause, VALIDATORS + [10]), (122, resume, VALIDATORS), (126, resume, [10]),
    (130, cut, out_of([0, 3]), into([0, 3])), (139, heal),
    (143, cut, out_of([0, 4])), (152, heal),
    (156, cut, into([1, 5])), (165, heal),
    (169, cut, ([3, 4], [5, 6]), ([5, 6], [3, 4])), (176, heal),
    (182, cut, (SIMS + VALIDATORS, [8] + RELAYS)), (207, heal),
    (210, unplug, GATEWAYS + [2]), (213, start, GATEWAYS + [2]),
    (220, destroy, TENTH + [4]), (245, install, [4]), (270, install, TENTH),
    # The ledgers now need the vote of the validator that came back empty.
    (275, pause, [6]), (287, resume, [6]),
]
PEAKS = "-peaks sim-0,comet-0 -peak-for 36s -settle 1m"

# sim-0 calls sim-1, and both are busy for most of each interval.
LARGE_FAULTS: list[tuple[Any, ...]] = [
    (11, unplug, [0]), (13, start, [0]), (23, unplug, [1]), (25, start, [1]),
    (35, clock, [0, 1], 30), (41, clock, [0, 1], 0), (46, pause, [0]), (49, resume, [0]),
    (57, unplug, [0, 1]), (59, start, [0, 1]),
]
LARGE_PEAK = "-peaks sim-0 -peak-for 64s -hot 22000 -stories 25 -rotate-every 15s -settle 3m"

# The ledgers begin to archive after about two minutes, so the later replacements meet an archive.
DISK_FAULTS: list[tuple[Any, ...]] = [
    (10, back_up, [5, 6]), (14, restore, [5]), (30, replace, [3]), (45, restore, [6]),
    (58, clock, [0, 4, 7], 45), (62, replace, [4]), (70, clock, list(HOSTS), 0),
    (78, cut, out_of([5])), (92, heal), (98, cut, into([6])), (112, heal),
    (118, pause, [3, 8]), (130, resume, [3, 8]),
    (136, replace, [3]), (152, replace, [4]), (168, replace, [5]), (184, replace, [6]),
    (200, unplug, VALIDATORS + [0]), (203, start, VALIDATORS + [0]),
    (215, move_archive, "archive", "away"), (217, restore, [5]), (227, move_archive, "away", "archive"),
    (240, unplug, GATEWAYS), (243, start, GATEWAYS),
    (250, replace, [3]), (252, unplug, [3]), (253, start, [3]), (268, pause, [6]), (280, resume, [6]),
]
DISK_PEAK = "-peaks comet-0 -peak-for 280s -hot 500 -spread 120 -stories 20 -settle 2m"


def storm() -> list[tuple[Any, ...]]:
    """Every 10 s one validator loses its disk or its power, while another is paused, cut off or unplugged."""
    draw = random.Random(1)
    faults: list[tuple[Any, ...]] = [(4, back_up, VALIDATORS)]
    for began in range(10, 230, 10):
        one, other = ([host] for host in draw.sample(VALIDATORS, 2))
        at, length = began + draw.uniform(0, 2), draw.uniform(0.2, 4)
        faults += draw.choice([
            [(at, replace, one)], [(at, restore, one)], [(at, unplug, one), (at + 0.5, start, one)],
            [(at, replace, one), (at + 1, unplug, one), (at + 1.5, start, one)],
        ])
        at = began + draw.uniform(0, 2)
        faults += draw.choice([
            [(at, pause, other), (at + length, resume, other)], [(at, unplug, other), (at + length, start, other)],
            [(at, cut, out_of(other)), (at + length, heal)], [(at, cut, into(other)), (at + length, heal)],
            [(at, cut, (one, other)), (at + length, heal)],
        ])
        if draw.random() < 0.3:
            faults.append((began + 8.5, back_up, VALIDATORS))
    return sorted(faults, key=lambda fault: float(fault[0]))


RUNS = {"--disks": (DISK_FAULTS, f"-for 290s {DISK_PEAK}"), "--storm": (storm(), f"-for 240s {DISK_PEAK}"),
        "": (FAULTS, f"-for 295s {PEAKS}"), "--skip-syncs": (FAULTS[:2], f"-for 36s {PEAKS}"),
        "--large-blocks": (LARGE_FAULTS, f"-for 70s {LARGE_PEAK}")}


def audit(faults: list[tuple[Any, ...]], flags: str) -> int:
    began = time.monotonic()
    load = subprocess.Popen(f"./audit run -dir net -max-silence 15s -keep history.gz {flags}".split())
    try:
        for at, fault, *arguments in faults:
            time.sleep(max(0, began + at - time.monotonic()))
            print(f"== {at:.1f}s {fault.__name__}", *arguments, flush=True)
            fault(*arguments)
        return load.wait()
    finally:
        load.terminate()  # It then stops its own guests.
        load.wait()


def main() -> None:
    if os.environ.get("AUDIT_HOSTS") != "private":
        os.environ["AUDIT_HOSTS"] = "private"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    mode = " ".join(sys.argv[1:])
    if mode not in RUNS:
        sys.exit("usage: hosts.py [--disks | --storm | --skip-syncs | --large-blocks]")
    os.chdir(tempfile.mkdtemp(prefix="audit-hosts"))
    os.chmod(".", 0o755)
    print("logs are in", os.getcwd(), flush=True)
    build(mode == "--skip-syncs")
    wire()
    plan(mode == "--large-blocks")
    try:
        install(HOSTS)
        time.sleep(6)
        failed = audit(*RUNS[mode])
        print("in the archive:", sh("du -sh archive/*").split(), flush=True)
    finally:
        ended = kill(HOSTS)
        subprocess.call("rm -rf *.img *.backup archive audit", shell=True)
    sys.exit(f"ended by themselves: {ended}" if ended else failed)


if __name__ == "__main__":
    main()
