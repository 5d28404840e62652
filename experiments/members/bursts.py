#!/usr/bin/env python3
"""bursts.py KEEP: prints what a burst costs the other routes in a trial of scenarios/full-hub.toml or one like it.

KEEP is the directory from `ferry bench --keep`. The burst's route is the one between member-0 and the hub.
"""
import csv, gzip, json, sys

Row = dict[str, str]
PHASES = slice(11, 19)


def rows(name: str) -> list[Row]:
    with gzip.open(f"{sys.argv[1]}/{name}.csv.gz", "rt") as table:
        return list(csv.DictReader(table))


def took(call: Row) -> float:
    return sum(float(ms or 0) for ms in list(call.values())[PHASES]) if call["end"] == "executed" else 0


def quantiles(weighted: list[tuple[float, int]]) -> str:
    times = sorted(ms for ms, weight in weighted for _ in range(weight))
    return ", ".join(f"{times[int(q * len(times))]:,.0f}" for q in (0.5, 0.99, 0.999)) if times else ""


with open(sys.argv[1] + "/report.json") as text:
    report = json.load(text)
calls, blocks = rows("calls"), [b for b in rows("blocks") if b["ledger"] == "hub-0" and b["attested_after_ms"]]
print({key: report[key] for key in ("offered", "refused", "expired", "stalled", "violations", "duplicate_deliveries")})
for window in report["windows"]:
    start, end = (1000 * s for s in window["window_s"])
    made = [b for b in blocks if start <= int(b["cut_ms"]) < end]
    print(f"{window['name']}: {sum(int(b['bytes']) for b in made) / (end - start) / 1000:.1f} MB/s, largest block",
          f"{max(int(b['bytes']) for b in made) / 1e6:.1f} MB, turns",
          quantiles([(int(b["attested_after_ms"]), 1) for b in made]),
          f"ms, within 2.5 s {100 * window['heard_within_ms']['2500']:.2f}%")
    groups: dict[str, list[tuple[float, int]]] = {}
    for call in calls:
        if start <= int(call["sent_ms"]) < end and took(call) > 0:
            own = "member-0" in (call["source"], call["destination"])
            groups.setdefault(call["flow"] + own * " of member-0", []).append((took(call), int(call["weight"])))
    for name, weighted in sorted(groups.items()):
        print(f"  {name:24}", quantiles(weighted))
