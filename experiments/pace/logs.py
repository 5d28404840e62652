#!/usr/bin/env python3
"""logs.py KEPT: counts the messages in the logs of `ferry bench --keep KEPT`, and says when half and all had come.

Times are seconds after the first line. It also gives the machine's idle share in each second of the load.
"""
import csv, gzip, re, sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path

kept, since = Path(sys.argv[1]), float(sys.argv[2]) if len(sys.argv) > 2 else 0
times: dict[str, list[float]] = defaultdict(list)
for path in (kept / "logs").glob("*.log"):
    kind = next((kind for kind in ("node", "gateway", "relay") if kind in path.name), "other")
    for at, said in re.findall(r'^time=(\S+) level=\w+ msg=("[^"]*"|\S+)', path.read_text(), re.M):
        times[f"{kind[0]} {said.strip(chr(34))[:38]}"].append(datetime.fromisoformat(at).timestamp())
first = min(min(each) for each in times.values())
for said, each in sorted(times.items(), key=lambda item: -len(item[1])):
    if later := sorted(at - first for at in each if at - first >= since):
        print(len(later), said, *(f"{later[int((len(later) - 1) * q)]:.1f}" for q in (0, 0.5, 0.9, 1)))
with gzip.open(kept / "machines.csv.gz", "rt") as file:
    print("idle", *(f"{float(row['idle, %']):.0f}" for row in csv.DictReader(file)))
