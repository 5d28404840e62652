"""Runs a bench, and takes a share of the time from each of its hub's validators, as a busy hypervisor would.

    slow_hub.py 0.5,0.5,0.5,0.5,0.5,0.7,0.7 ferry bench scenarios/full-hub.toml

Each share is that of one node of `hub-0`. A node is stopped once in each period, and the periods vary.
"""

import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

PERIOD_S = (0.004, 0.020)


def node_of(bench: int, name: str) -> int | None:
    """Returns the child of the bench that has this name among its arguments."""
    for task in Path(f"/proc/{bench}/task").iterdir():
        for child in (task / "children").read_text().split():
            if name.encode() in Path(f"/proc/{child}/cmdline").read_bytes().split(b"\0"):
                return int(child)
    return None


def steal(bench: "subprocess.Popen[bytes]", name: str, share: float) -> None:
    node = None
    while node is None and bench.poll() is None:
        time.sleep(0.5)
        try:
            node = node_of(bench.pid, name)
        except OSError:  # A thread or a child has just ended.
            continue
    if node is None:
        return
    handle = os.pidfd_open(node)
    try:
        while True:
            period = random.uniform(*PERIOD_S)
            signal.pidfd_send_signal(handle, signal.SIGSTOP)
            time.sleep(period * share)
            signal.pidfd_send_signal(handle, signal.SIGCONT)
            time.sleep(period * (1 - share))
    except ProcessLookupError:
        return


def main() -> int:
    bench = subprocess.Popen(sys.argv[2:])
    for number, share in enumerate(map(float, sys.argv[1].split(","))):
        if share > 0:
            threading.Thread(target=steal, args=(bench, f"hub-0.node{number}", share), daemon=True).start()
    return bench.wait()


if __name__ == "__main__":
    sys.exit(main())
