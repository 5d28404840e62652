#!/usr/bin/env python3
"""hub.py: summarises the report of scenarios/busy-hub.toml, which it reads as JSON from its input."""
import json, sys

report = json.load(sys.stdin)
for window in report["windows"]:
    latency, where = window["latency_ms"], window["where"]
    figures = {key: latency[key] for key in ("p50", "p99", "p999")} | {
        "refused": window["refused"], "cpu_us": window["cpu_us_per_call"]["ledger"],
        "stolen": where["machines"][3]["mean"],
    } | {name: node["p50"] for name, node in zip(("decide", "execute", "copy", "publish"), where["nodes"])}
    print(window["name"], *(f"{key} {'never' if value is None else round(value)}" for key, value in figures.items()))
print("violations", report["violations"])
