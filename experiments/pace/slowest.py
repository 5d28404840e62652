#!/usr/bin/env python3
"""slowest.py KEPT [GROUPS]: says by window where the slowest calls of `ferry bench --keep KEPT` waited.

A call's eight phases are those of the report. Calls are grouped by their longest phase, its ledger and its second.
"""
import csv, gzip, json, sys
from bisect import bisect
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path

PHASES = ["send", "attest1", "carry", "vote", "attest2", "back", "attest3", "tell"]
AT_DESTINATION = {2, 3, 4}
kept, most_groups = Path(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 0


def rows(name: str) -> list[list[str]]:
    with gzip.open(kept / f"{name}.csv.gz", "rt") as file:
        return list(csv.reader(file))[1:]


def short(ledger: str) -> str:
    return ledger[0] + ledger.split("-")[-1]


def phases(call: list[str]) -> list[int]:
    return [int(ms or 0) for ms in call[11:19]]


def show_gaps(start_ms: int, end_ms: int) -> None:
    gaps = [(int(b[2]) - int(a[2]), short(a[0]), int(a[2]) / 1000) for a, b in zip(blocks, blocks[1:])
            if a[0] == b[0] and a[0].startswith(("hub", "member")) and start_ms <= int(a[2]) < end_ms]
    if gaps:
        gaps.sort()
        print("  gaps p50/90/99", *(gaps[int(len(gaps) * q)][0] for q in (0.5, 0.9, 0.99)), "longest",
              *(f"{ledger}:{gap}@{at:.1f}" for gap, ledger, at in gaps[:-5:-1]))


def show_calls(start_ms: int, end_ms: int, count: int) -> None:
    within = [call for call in calls if start_ms <= int(call[4]) < end_ms]
    within.sort(key=lambda call: sum(phases(call)), reverse=True)
    slowest = within[:bisect(list(accumulate(int(call[0]) for call in within)), count) + 1]
    groups: dict[str, list[list[str]]] = defaultdict(list)
    for call in slowest:
        took = phases(call)
        longest = took.index(max(took))
        second = (int(call[4]) + sum(took[:longest])) // 1000
        groups[f"{PHASES[longest]} {short(call[3 if longest in AT_DESTINATION else 2])}@{second}"].append(call)
    print("  longest:", *(f"{phase}={n}" for phase, n in
                          Counter(name.split()[0] for name, group in groups.items() for _ in group).most_common()))
    for name, group in sorted(groups.items(), key=lambda item: -len(item[1]))[:most_groups]:
        call = group[len(group) // 2]
        print(f"  {len(group)} {name}: {call[1]} {short(call[2])}>{short(call[3])} {int(call[4]) / 1000:.2f}",
              *phases(call))


report, calls, blocks = json.loads((kept / "report.json").read_text()), rows("calls"), rows("blocks")
for window in report["windows"]:
    start, end = (int(1000 * s) for s in window["window_s"])
    print(window["name"], *(f"{ms:.0f}" if (ms := window["latency_ms"][q]) else "never" for q in ("p50", "p99", "p999")),
          "missed", window["refused"], window["expired"], window["stalled"], f"cores {window['cores']:.1f}")
    show_gaps(start, end)
    show_calls(start, end, window["offered"] * 3 // 1000)
print("violations", report["violations"], "rejoin", report["rejoin_s"], "catch up", report["catch_up_s"])
