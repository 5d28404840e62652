"""Twelve imitated hosts in the working directory, and the faults that can befall them."""
import fcntl
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
import tomllib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

Hosts = Sequence[int]
Direction = tuple[Hosts, Hosts]

SIMS, VALIDATORS, GATEWAYS, TENTH, RELAYS, LOAD = [0, 1, 2], [3, 4, 5, 6], [7, 8], [9], [10, 11], 12
HOSTS = range(LOAD)
# No fault explains a ledger's silence of more seconds than this.
MAX_SILENCE = 15

processes: dict[int, list[list[str]]] = {host: [] for host in [*HOSTS, LOAD]}
running: dict[int, list[subprocess.Popen[bytes]]] = {host: [] for host in HOSTS}
cuts: list[tuple[int, int]] = []
stalled: set[int] = set()
liars: list[str] = []
# outdated has the processes that run an earlier release.
outdated: set[str] = set()
# complaints fail the run, but only once it has been judged.
complaints: list[str] = []
environment: dict[str, str] = {}
# holders has the node of each validator key that has been seen, since a rotation deletes those that it retires.
holders: dict[str, str] = {}

# The ioctl that makes an ext4 filesystem fail every request, and its flag for writing nothing out first.
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def sh(command: str) -> str:
    return subprocess.check_output(command, shell=True, text=True)


def each(hosts: Hosts, command: str) -> None:
    """Runs a command for all the hosts at once, with {0} for the host."""
    list(ThreadPoolExecutor().map(lambda host: sh(command.format(host)), hosts))


def address(host: int) -> str:
    return f"127.0.1.{host + 1}"


def user(host: int) -> int:
    return 0 if host == LOAD else 2000 + host


def plan(program: str, blocks: dict[str, tuple[int, int]], archive: str) -> None:
    """blocks has the interval and the steps of the ledgers that differ from the default."""
    def hosts(numbers: Hosts) -> str:
        return ",".join(map(address, numbers))

    sh(f"./{program} plan -dir net -sims 3 -comets 2 -relays 30 -node-hosts {hosts(SIMS + VALIDATORS * 2)}"
       f" -gateway-hosts {hosts(GATEWAYS)} -relay-hosts {hosts(TENTH + (RELAYS * 5)[:9])} -own-host {address(LOAD)}"
       f" -archive {archive}")
    for path in Path("net/network.toml"), Path("net/own/network.toml"):
        text = path.read_text()
        if "'annex'" not in text:  # A release's plan is from before the load used this service.
            text = re.sub(r"\[\[ledgers\.services]]\n[^[]*\['\*']\n.*\nname = 'pulse'\n.*\n\n",
                          lambda pulse: pulse[0] + pulse[0].replace("pulse", "annex"), text)
        parts = text.split("[[ledgers]]")
        for name, (ms, steps) in blocks.items():
            n = next(n for n, part in enumerate(parts) if f"\nname = '{name}'\n" in part)
            parts[n] = re.sub(r"block_ms = \d+\n", f"block_ms = {ms}\n", parts[n], count=1)
            parts[n] = parts[n].replace("block_steps = 20000\n", f"block_steps = {steps}\n")
        path.write_text("[[ledgers]]".join(parts))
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


def copy_if_there(source: str, target: str) -> None:
    """The audit's admin commands write files and rename them meanwhile."""
    with suppress(FileNotFoundError):
        shutil.copy(source, target)


def install(hosts: Hosts) -> None:
    for h in hosts:
        sh(f"mkdir -p {h} && truncate -s 4G {h}.img && mkfs.ext4 -q {h}.img && mount -o loop {h}.img {h}")
        shutil.copytree("net", f"{h}/net", ignore=shutil.ignore_patterns("own"), copy_function=copy_if_there)
        sh(f"chown -R {user(h)} {h} && sync -f {h}")
    start(hosts)


def launch(host: int, role: str, name: str) -> subprocess.Popen[bytes]:
    Path(f"{host}.memory").mkdir(exist_ok=True)
    env = {"GOMAXPROCS": "4" if role == "ledger" else "2", "CLOCK_FILE": f"{host}.clock", "AIM_FILE": f"{name}.aim",
           "FERRY_MEMORY": f"{host}.memory"}
    program = f"./auditliar liar {host}/net" if name in liars else "./released" if name in outdated else "./audit"
    with open(f"{name}.log", "a") as log:
        # A host's memory is a directory of root's.
        command = f"setpriv --reuid {user(host)} --inh-caps +dac_override --ambient-caps +dac_override"
        command += f" {program} {role} {name} --dir {host}/net"
        return subprocess.Popen(command.split(), stdout=log, stderr=log, env=env | environment)


def start(hosts: Hosts) -> None:
    booted = {name for host in hosts if not Path(f"{host}.memory").exists()
              for role, name in processes[host] if role == "ledger"}
    for host in hosts:
        running[host] = [launch(host, role, name) for role, name in processes[host]]
    for ledger in {name.split(".")[0] for name in booted}:
        threading.Thread(target=name_the_absent, args=(ledger, booted), daemon=True).start()


def name_the_absent(ledger: str, nodes: set[str]) -> None:
    """Does as the manual says for a cold start. The audit itself keeps its amnesiac and its guests down for long
    stretches, so they are named. No audited ledger ever is."""
    def tell(member: str) -> set[str]:
        told = subprocess.run(f"./audit proceed {ledger} --without {member} --dir net --json".split(),
                              capture_output=True, check=False)
        return set(json.loads(told.stdout)["told"] if told.returncode == 0 else [])

    untold = {name for name in nodes if name.split(".")[0] == ledger}
    deadline = time.monotonic() + 15
    while untold and time.monotonic() < deadline:
        time.sleep(0.3)
        untold -= tell("amnesiac")
    # A node refuses a whole list if it has not heard of one guest.
    for guest in sorted(Path("net/own").glob("guest*"), reverse=True):
        tell(guest.name)


def revive(hosts: Hosts) -> None:
    """Starts the processes that have given up, as a supervisor would. Status 1 is the only good way to."""
    for host in hosts:
        for n, (role, name) in enumerate(processes[host]):
            if (status := running[host][n].poll()) is not None:
                print("  ", name, "had ended:", Path(f"{name}.log").read_text().splitlines()[-1][:200], flush=True)
                assert status == 1, f"{name} ended with status {status}"
                running[host][n] = launch(host, role, name)


def restart(hosts: Hosts) -> None:
    assert not kill(hosts), "a process had ended by itself"
    start(hosts)


def upgrade(hosts: Hosts) -> None:
    """Stops each process in good order, and starts it on the new build."""
    for host in hosts:
        for n, (role, name) in enumerate(processes[host]):
            running[host][n].terminate()
            assert running[host][n].wait() == 0, f"{name} did not stop in good order"
            outdated.remove(name)
            running[host][n] = launch(host, role, name)


def raise_rules(*ledgers: str) -> None:
    """Runs each command again if it fails, as the manual says. The audit replaces the admin's key meanwhile."""
    def insist(ledger: str) -> None:
        assert any(subprocess.call(f"./audit admin upgrade {ledger} --dir net".split()) == 0 for _ in range(3))

    list(ThreadPoolExecutor().map(insist, ledgers))


def send(hosts: Hosts, number: int) -> None:
    for host in hosts:
        for process in running[host]:
            process.send_signal(number)


def pause(hosts: Hosts) -> None:
    send(hosts, signal.SIGSTOP)


def resume(hosts: Hosts) -> None:
    send(hosts, signal.SIGCONT)


def kill(hosts: Hosts) -> dict[str, int]:
    """Returns the status of each process that had ended by itself."""
    send(hosts, signal.SIGKILL)
    ended = {name: p.wait() for host in hosts for (_, name), p in zip(processes[host], running[host])
             if p.wait() != -signal.SIGKILL}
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
    each(hosts, "rm -rf {0}.memory")
    print("   bytes lost:", list(ThreadPoolExecutor().map(drop, hosts)), flush=True)


def destroy(hosts: Hosts) -> None:
    assert not kill(hosts), "a process had ended by itself"
    for h in hosts:
        sh(f"umount {h} && rm -rf {h}.img {h}.memory")


def replace(hosts: Hosts) -> None:
    destroy(hosts)
    install(hosts)


def back_up(hosts: Hosts, tag: str = "old") -> None:
    """Takes a snapshot of each whole disk, with its keys, watermarks and last signatures."""
    pause(hosts)
    each(hosts, f"cp --sparse=always {{0}}.img {{0}}.{tag}.backup")
    resume(hosts)


def put_back(hosts: Hosts, tag: str) -> None:
    """Swaps in a snapshot, and keeps what a power loss would have left under the tag "replaced"."""
    assert not set(kill(hosts).values()) - {1}, "a process had crashed"
    each(hosts, f"cp --sparse=always {{0}}.{tag}.backup {{0}}.new && cp --sparse=always {{0}}.img {{0}}.replaced.backup"
         " && umount {0} && mv {0}.new {0}.img && mount -o loop {0}.img {0}")


def restore(hosts: Hosts, tag: str = "old") -> None:
    assert all(p.poll() is None for host in hosts for p in running[host]), "a process had ended by itself"
    put_back(hosts, tag)
    start(hosts)


def undo_restore(hosts: Hosts) -> None:
    """Goes back to the latest disks. A node may have refused the old ones."""
    put_back(hosts, "replaced")
    start(hosts)


def restore_ledgers(hosts: Hosts, survivor: int) -> None:
    """Runs `ferry restore` on some hosts, with the data of one more. The ledgers have no fence, and all their nodes are killed first."""
    assert not kill([*hosts, survivor]), "a process had ended by itself"

    def give(h: int, name: str) -> None:
        sh(f"cp -a {survivor}/net/data/{name} {h}/{name}"
           f" && ./audit restore {name.split('.')[0]} {h}/{name} --dir {h}/net --old-validators-gone")

    jobs = [(h, name) for h in hosts for _, name in processes[survivor]]
    list(ThreadPoolExecutor().map(lambda job: give(*job), jobs))
    for h in hosts:
        sh(f"chown -R {user(h)} {h} && sync -f {h}")
    start([*hosts, survivor])


def aim(hosts: Hosts, moment: str, written_out: bool = False) -> None:
    """Cuts the power of hosts whose nodes are held at a moment of a block's life. The rest of each node runs on for a
    while, so whatever it had begun to send gets out. The disk may happen to have written out what was never synced."""
    files = [Path(f"{name}.aim") for host in hosts for _, name in processes[host]]
    marks = [file.with_suffix(".aim.held") for file in files]
    for file in files:
        file.write_text(moment)
    # A node cannot reach the moment once too many others are held.
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline and not all(mark.exists() for mark in marks):
        time.sleep(0.02)
    # A liar's turns can leave seconds between two blocks.
    while time.monotonic() < deadline + MAX_SILENCE and not any(mark.exists() for mark in marks):
        time.sleep(0.02)
    time.sleep(0.2)
    held = sum(mark.exists() for mark in marks)
    print(f"   held: {held} of {len(marks)}", flush=True)
    if written_out:
        each(hosts, "sync -f {0}")
    unplug(hosts)
    for file in files + marks:
        file.unlink(missing_ok=True)
    if not held:
        complaints.append(f"no node came to {moment}")


def mounted(host: int) -> str:
    """Keeps a disk's fault from reaching the filesystem that holds the images."""
    assert os.path.ismount(str(host)), f"host {host} has no disk"
    return str(host)


def fill(hosts: Hosts) -> None:
    for h in hosts:
        # Both end by running out of room.
        subprocess.call(f"fallocate -l 4G {mounted(h)}/filler; cat /dev/zero >> {h}/filler", shell=True,
                        stderr=subprocess.DEVNULL)


def alive(hosts: Hosts) -> set[str]:
    return {name for host in hosts for (_, name), p in zip(processes[host], running[host]) if p.poll() is None}


def make_room(hosts: Hosts) -> None:
    """A node may have had nothing to write. But one that failed to must not wait for room before it exits."""
    before = alive(hosts)
    each(hosts, "rm {0}/filler && sync -f {0}")
    time.sleep(2)
    complaints.extend(f"{name} did not exit until its disk had room" for name in sorted(before - alive(hosts)))
    revive(hosts)


def stall(hosts: Hosts) -> None:
    for h in hosts:
        sh(f"fsfreeze --freeze {mounted(h)}")
        stalled.add(h)


def unstall() -> None:
    while stalled:
        sh(f"fsfreeze --unfreeze {mounted(stalled.pop())}")


def fail(hosts: Hosts) -> None:
    """Every read, write and sync of the disk fails until it is repaired."""
    for h in hosts:
        directory = os.open(mounted(h), os.O_RDONLY)
        fcntl.ioctl(directory, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(directory)


def repair(hosts: Hosts) -> None:
    """Each node must have exited, unless two others of its ledger did so first and left it nothing to write."""
    survivors, ended = alive(hosts), kill(hosts)
    for name in sorted(survivors):
        if sum(other.split(".")[0] == name.split(".")[0] for other in ended) < 2:
            complaints.append(f"{name} stayed up on a failed disk")
    assert not set(ended.values()) - {1}, "a process had crashed"
    each(hosts, "umount {0} && mount -o loop {0}.img {0}")
    start(hosts)


def delete_data(hosts: Hosts) -> None:
    for h in hosts:
        sh(f"mv {h}/net/data {h}/deleted && rm -rf {h}/deleted")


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


def note_holders() -> None:
    holders.update((file.stem, file.parts[3]) for file in Path("net/keys/processes").glob("*/validators/*.key"))


def double_voters() -> set[str]:
    """Names the nodes whose keys have signed two conflicting votes, by any node's log."""
    line = re.compile(r"signed two conflicting votes.*?validator\W+([0-9a-f]{64})")
    keys = {key for log in Path().glob("*.log") for key in line.findall(log.read_text(errors="replace"))}
    note_holders()
    return {holders.get(key, key) for key in keys}
