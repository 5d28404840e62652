#!/usr/bin/env python3
"""steal.py [--share S] [--slice-ms MS] PLAN... -- ferry bench ...: runs a trial with nodes on a slow machine.

A plan such as `hub-0.node1@5-15` holds that node to one core from 5 to 15 s into the load, and stops it for a share of
that time, in slices of random length, as a hypervisor does. It follows the node through restarts.
"""
import argparse, os, random, signal, subprocess, sys, threading, time
from contextlib import suppress
from pathlib import Path


def descendants(pid: int) -> list[int]:
    found: list[int] = []
    with suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            for child in map(int, (task / "children").read_text().split()):
                found += [child, *descendants(child)]
    return found


def find(bench: int, name: str) -> int | None:
    for pid in descendants(bench):
        with suppress(OSError):
            if name in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                return pid
    return None


def confine(pid: int, cores: set[int]) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(task.name), cores)


def steal(bench: int, plan: str, share: float, slice_s: float) -> None:
    name, span = plan.split("@")
    first, last = (time.monotonic() + float(at) for at in span.split("-"))
    time.sleep(max(0, first - time.monotonic()))
    cores = os.sched_getaffinity(0)
    while time.monotonic() < last:
        if (pid := find(bench, name)) is None:
            time.sleep(slice_s)
            continue
        with suppress(OSError):  # The bench has killed it.
            confine(pid, {max(cores)})
            while time.monotonic() < last:
                length = random.expovariate(1 / slice_s)
                os.kill(pid, signal.SIGSTOP)
                time.sleep(length * share)
                os.kill(pid, signal.SIGCONT)
                time.sleep(length * (1 - share))
            confine(pid, cores)


def main() -> int:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--share", type=float, default=0.8)
    parser.add_argument("--slice-ms", type=float, default=40)
    parser.add_argument("plans", nargs="+")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_args(sys.argv[1:split])
    with subprocess.Popen(sys.argv[split + 1:], stderr=subprocess.PIPE, text=True) as bench:
        for line in bench.stderr or ():
            sys.stderr.write(line)
            for plan in options.plans if "offering the load" in line else ():
                threading.Thread(target=steal, args=(bench.pid, plan, options.share, options.slice_ms / 1000)).start()
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
