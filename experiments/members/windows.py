#!/usr/bin/env python3
"""windows.py REPORT: summarises a report of `ferry bench --json` by window. A time of "never" is a miss."""
import json, sys
from typing import Any

Section = dict[str, Any]


def times(section: Section) -> str:
    latency = section["latency_ms"]
    return " ".join(f"{key} " + ("never" if latency[key] is None else f"{latency[key]:.0f}")
                    for key in ("p50", "p99", "p999", "max"))


def misses(section: Section) -> str:
    counts = {kind: section[kind] for kind in ("refused", "expired", "stalled", "unresolved") if section[kind]}
    return f"missed {100 * sum(counts.values()) / max(section['offered'], 1):.4f}% {counts or ''}"


def rounded(figures: Section) -> str:
    return ", ".join(f"{key} {value:.0f}" for key, value in figures.items() if value is not None)


def slowness(section: Section) -> float:
    return section["latency_ms"]["p999"] or float("inf")


def show(section: Section) -> None:
    print(f"\n{section['name']}: {section['offered']} calls, {section['clear']} clear; ms {times(section)};",
          misses(section))
    print(f"  {section['cores'] or 0:.1f} cores and {section['other_cores'] or 0:.1f} other; µs a call:",
          rounded(section["cpu_us_per_call"]))
    print("  MiB:", rounded(section["rss_mib"]))
    for flow in sorted((flow for flow in section["traffic"] if flow["clear"]), key=slowness, reverse=True)[:3]:
        print(f"  {flow['name']}: {times(flow)}; {misses(flow)}")
    if hosts := sorted(section.get("hosts", []), key=lambda host: host["busy"] or 0, reverse=True):
        print("  busiest, and median:",
              ", ".join(f"{host['name']} {host['busy'] or 0:.0%}" for host in hosts[:4] + [hosts[len(hosts) // 2]]))


with open(sys.argv[1]) as file:
    report = json.load(file)
for section in report["windows"] + [report]:
    show(section)
print()
for key in "disk", "blocks", "load", "refusals", "rejoin_s", "catch_up_s", "check":
    print(f"{key}:", json.dumps(report[key], indent=1 if key == "check" else None))
for fault in report["faults"]:
    if fault.get("notes") or fault.get("unserved") or "host" in fault["name"]:
        print(fault["name"], " ".join(fault["targets"]), fault.get("notes", ""), fault.get("unserved", ""))
