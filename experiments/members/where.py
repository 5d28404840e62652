#!/usr/bin/env python3
"""where.py KEEP NETWORK_FILE: prints the tables of journal/where-the-time-goes.md for a trial of scenarios/instant.toml.

KEEP is the leader's directory from `ferry bench join --keep`. The limits are drawn for the trial's own calls.
"""
import csv, gzip, json, random, statistics, sys, tomllib
from typing import Any, Callable

Section = dict[str, Any]

ROUND_TRIPS_MS = {("east", "west"): 85, ("south", "west"): 170, ("east", "south"): 210}
NEAR_MS, SYNC_MS, BUCKET_MS, WORKER_MS, BLOCK_MS = 2, 1, (15, 40), (20, 200), 200


def block_ms(validators: int) -> float:
    """Four trips and two syncs, and then a quorum's two requests to the bucket."""
    copies = sorted(sum(NEAR_MS + random.uniform(*BUCKET_MS) for _ in range(2)) for _ in range(validators))
    return 2 * NEAR_MS + 2 * SYNC_MS + copies[2 * validators // 3]


def least_ms(call: dict[str, str], paced: bool) -> float:
    source, destination = ledgers[call["source"]], ledgers[call["destination"]]
    near, far = sorted((source["site"], destination["site"]))
    blocks = sum(block_ms(len(l["nodes"])) + paced * random.uniform(0, BLOCK_MS) for l in (source, destination, source))
    worker = random.uniform(*WORKER_MS) if call["flow"].startswith("pay-") else 0
    return blocks + worker + ROUND_TRIPS_MS.get((near, far), NEAR_MS) + 2 * NEAR_MS


def limits(paced: bool) -> str:
    times = sorted(least_ms(call, paced) for call in random.choices(calls, [int(c["weight"]) for c in calls], k=200_000))
    return ", ".join(f"{times[int(share * len(times))]:,.0f}" for share in (0.5, 0.99, 0.999))


def joined(figures: Section, keys: str, decimals: int = 0) -> str:
    return ", ".join("never" if figures[key] is None else f"{figures[key]:,.{decimals}f}" for key in keys.split())


def row(name: str, cell: Callable[[Section], Any]) -> None:
    print("|", " | ".join([name] + [cell(section) for section in report["windows"]]), "|")


def spreads(heading: str, of: Callable[[Section], Any], decimals: int) -> None:
    row(f"**{heading}**", lambda _: "")
    for i, spread in enumerate(of(report)):
        row(spread["name"], lambda s: joined(of(s)[i], "p50 p90 max", decimals))


random.seed(1)
with open(sys.argv[1] + "/report.json") as text, open(sys.argv[2], "rb") as network:
    report, ledgers = json.load(text), {l["name"]: l for l in tomllib.load(network)["ledgers"]}
with gzip.open(sys.argv[1] + "/calls.csv.gz", "rt") as table:
    calls = list(csv.DictReader(table))
with gzip.open(sys.argv[1] + "/blocks.csv.gz", "rt") as table:
    hubs = [(int(b["bytes"]) / 1e6, int(b["attested_after_ms"])) for b in csv.DictReader(table)
            if b["ledger"].startswith("hub") and b["attested_after_ms"] and 14_000 <= int(b["cut_ms"]) < 200_000]
sizes, waits = zip(*hubs)
slope, base = statistics.linear_regression(sizes, waits)
print(f"The hubs' {len(hubs):,} blocks took {base:.0f} ms and {slope:.0f} a MB, with a correlation of",
      f"{statistics.correlation(sizes, waits):.2f}. The largest had {max(sizes):.0f} MB.")
print(f"The limit's p50, p99 and p99.9 are {limits(False)} ms, and with the pace {limits(True)}.\n")
row("", lambda s: s["name"].capitalize())
row("---", lambda _: "---")
row("**Calls:** p50, p99, p99.9, ms", lambda s: joined(s["latency_ms"], "p50 p99 p999"))
row("heard within 2.5 s", lambda s: f"{s['heard_within_ms']['2500']:.2%}")
row("refused, expired, stalled", lambda s: joined(s, "refused expired stalled"))
row("**A call's phases:** p50, p99, and the mean of the slowest 1%, ms", lambda _: "")
for i, phase in enumerate(report["where"]["phases"]):
    row(phase["name"], lambda s: joined(s["where"]["phases"][i]["calls_ms"] | s["where"]["phases"][i], "p50 p99 slowest_ms"))
spreads("The ledgers' means: half, 90%, the last, ms",
        lambda s: [p["ledgers_ms"] | {"name": p["name"]} for p in s["where"]["phases"]], 0)
spreads("The nodes' means: half, 90%, the last", lambda s: s["where"]["nodes"], 1)
spreads("The hosts: half, 90%, the most", lambda s: s["where"]["machines"], 1)
row("**What met the slowest 1%**", lambda _: "")
for cause in report["where"]["causes"]:
    row(cause, lambda s: f"{s['where']['causes'][cause]:.0%}")
row("**By the most stolen from a call's hosts:** calls; p50, p99, p99.9, ms", lambda _: "")
for i, band in enumerate(report["where"]["by_stolen"]):
    row("more" if band["under"] is None else f"under {band['under']:.0%}",
        lambda s: f"{(b := s['where']['by_stolen'][i])['calls']:,}" +
        ("; " + joined(b["latency_ms"], "p50 p99 p999") if b["calls"] else ""))
print("\n| Seconds until | Half, 90%, the last | The last |\n|---|---|---|")
for step in report["finished_s"]:
    print(f"| {step['name']} | {joined(step, 'p50 p90 max', 1)} | {step['last']} |")
