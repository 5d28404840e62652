#!/usr/bin/env python3
"""Runs the audit on twelve imitated hosts, under one schedule of faults. See README.md."""
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True

from bucket import *
from build import MOMENTS, RELEASES, build, build_released
from machines import *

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
    (215, stop_bucket), (217, restore, [5]), (227, serve_versions),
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


# comet-0 has its liar on host 3, and comet-1 on host 4. A restart makes gateways and relays forget whom they shun.
LIARS = ["comet-0.node0", "comet-1.node1"]
LIAR_FAULTS: list[tuple[Any, ...]] = sorted([
    *((at, restart, [GATEWAYS[at // 10 % 2]]) for at in range(10, 220, 10)),
    *((at, restart, [RELAYS[at // 30 % 2]]) for at in range(15, 220, 30)),
    (32, unplug, [5]), (34, start, [5]), (52, pause, [6]), (56, resume, [6]),
    (72, unplug, VALIDATORS), (74, start, VALIDATORS), (92, cut, ([5], [6])), (98, heal),
    (102, back_up, [5]), (122, restore, [5]), (152, replace, [6]),
    (182, aim, VALIDATORS, "storing"), (185, start, VALIDATORS),
], key=lambda fault: float(fault[0]))
LIAR_PEAK = "-peaks comet-0 -peak-for 220s -hot 500 -spread 120 -stories 20 -rotate-every 25s -settle 2m"

SNAPSHOT_FAULTS: list[tuple[Any, ...]] = [
    (2, back_up, list(HOSTS), "first"), (8, back_up, VALIDATORS), (14, restore, [3]),
    # The ledgers need the vote of one that has gone back by a moment.
    (22, pause, [5]), (24, back_up, [4]), (24.7, restore, [4]), (32, resume, [5]),
    (40, restore, [3, 4]),
    # Only one validator that is up has the later blocks.
    (52, back_up, VALIDATORS), (58, unplug, [5]), (59, restore, [3, 4]), (65, start, [5]),
    (80, pause, [3, 4, 5]), (81, restore, [3, 4, 5]), (86, restore_ledgers, [3, 4, 5], 6),
    # All go back, first by a few blocks and then past rotations. Only other ledgers and the archive know better.
    (104, back_up, VALIDATORS), (107, restore, VALIDATORS), (114, undo_restore, VALIDATORS),
    (130, restore, VALIDATORS + GATEWAYS, "first"), (137, undo_restore, VALIDATORS),
    (150, back_up, SIMS), (154, restore, [0, 1]), (160, undo_restore, [0, 1]),
    (170, restore, [2], "first"), (176, undo_restore, [2]),
    (184, restore, GATEWAYS + RELAYS, "first"), (190, restore, [5, 6], "first"), (210, pause, [3]), (218, resume, [3]),
]


def aimed() -> list[tuple[Any, ...]]:
    """Cuts the power of one, two and all validators at each moment. After some, one stays down or comes back empty."""
    draw = random.Random(1)
    faults: list[tuple[Any, ...]] = []
    at = 6
    for moment in MOMENTS:
        for count in 1, 2, 4:
            hosts = draw.sample(VALIDATORS, count)
            faults += [(at, aim, hosts, moment), (at + 1, start, hosts)]
            at += 8
    for moment in "signing", "publishing", "storing":
        *others, last = draw.sample(VALIDATORS, 4)
        faults += [(at, aim, VALIDATORS, moment), (at + 1, start, others), (at + 10, start, [last]),
                   (at + 15, aim, VALIDATORS, moment), (at + 16, replace, [last]), (at + 16, start, others)]
        at += 28
    for moment in "keeping", "deciding", "storing":
        faults += [(at, aim, VALIDATORS, moment, True), (at + 1, start, VALIDATORS)]
        at += 12
    return faults + [(at, aim, SIMS, "storing"), (at + 1, start, SIMS)]


AIMED_PEAK = "-peaks comet-0 -peak-for 325s -hot 2000 -spread 300 -stories 20 -settle 2m"

# Pausing another validator after a fault shows that the one which suffered it votes again.
BAD_DISK_FAULTS: list[tuple[Any, ...]] = [
    (6, fill, [3, 0]), (14, make_room, [3, 0]), (20, pause, [4]), (26, resume, [4]),
    (30, fill, [4, 5]), (38, make_room, [4, 5]), (48, fill, VALIDATORS), (56, make_room, VALIDATORS),
    (66, stall, [5]), (86, unstall), (88, revive, [5]), (94, pause, [6]), (100, resume, [6]),
    (104, stall, VALIDATORS + [1]), (110, unstall),
    (118, fail, [6, 2]), (124, repair, [6, 2]), (132, fail, VALIDATORS), (136, repair, VALIDATORS),
    (148, delete_data, [3]), (152, revive, [3]), (166, pause, [5]), (172, resume, [5]),
    (176, stall, [4]), (178, fill, [6]), (184, make_room, [6]), (186, unstall), (194, revive, VALIDATORS),
]

# A span of 64 blocks takes 32 s, and nodes keep it until block 192, at about 90 s. They must make good the first loss.
BUCKET_FAULTS: list[tuple[Any, ...]] = [
    (66, rewind_bucket, True), (70, replace, [3]), (100, back_up_bucket),
    (132, rewind_bucket, False), (134, replace, [4]), (146, unplug, GATEWAYS), (148, start, GATEWAYS),
    (150, pause, [5]), (156, resume, [5]), (160, mend_bucket),
    (170, damage_bucket), (174, replace, [5]), (186, unplug, VALIDATORS), (188, start, VALIDATORS),
    (198, replace, [6]), (210, pause, [3]), (216, resume, [3]), (220, mend_bucket),
]

# Power fails while a ledger has nodes of both builds, and again under the new rules.
UPGRADE_FAULTS: list[tuple[Any, ...]] = [
    (20, upgrade, [7]), (26, upgrade, [10]), (32, upgrade, [3]), (42, upgrade, [0]), (48, upgrade, [4]),
    (62, unplug, [5]), (64, start, [5]), (74, unplug, VALIDATORS), (76, start, VALIDATORS),
    (88, replace, [3]), (102, upgrade, [5]), (112, upgrade, [1, 2]), (118, upgrade, [6]),
    (128, upgrade, [8, 9, 11]), (138, raise_rules, "sim-0", "sim-1", "sim-2", "comet-0", "comet-1"),
    (170, aim, VALIDATORS, "storing"), (171, start, VALIDATORS), (184, replace, [4]), (200, pause, [5]),
    (206, resume, [5]),
]

# For 40 s each, sim-0 sends sim-1 more than its blocks take, and comet-0 is offered more than its own take, also while
# pauses leave it one in four. That may be only an outage, so comet-1 is then offered three times what its blocks take,
# with no pause. Then all is quiet, and no call may be refused for load.
OVERLOAD_FAULTS: list[tuple[Any, ...]] = [
    (26, unplug, [1]), (28, start, [1]),
    *((at + late, fault, VALIDATORS) for at in range(42, 58, 2) for late, fault in ((0, pause), (1.7, resume))),
    (60, unplug, [3]), (62, start, [3]), (68, restart, [7]),
    (74, unplug, VALIDATORS), (76, start, VALIDATORS),
    (112, unplug, [4]), (114, start, [4]),
]
OVERLOAD = "-peaks sim-0,comet-0,comet-1 -peak-for 40s -hot 4000 -spread 200 -stories 20 -settle 3m"

# Several blocks of the simulated ledgers fall in one of the others', whose nodes then join deliveries and lose them.
UNEVEN_FAULTS: list[tuple[Any, ...]] = [
    *((at + late, fault, [VALIDATORS[at // 10 % 4]]) for at in range(10, 50, 10)
      for late, fault in ((0, unplug), (2, start))),
    (52, pause, [3]), (58, resume, [3]), (62, cut, out_of([4])), (70, heal), (74, cut, into([5])), (82, heal),
    (86, unplug, [10]), (90, start, [10]), (94, cut, (VALIDATORS, [11])), (102, heal),
    (106, unplug, [0, 1]), (108, start, [0, 1]), (116, unplug, VALIDATORS), (118, start, VALIDATORS),
    (130, replace, [6]), (150, pause, [3]), (156, resume, [3]),
]

# The interval and the steps of a block, where a schedule changes them.
BLOCKS = {"--large-blocks": {"sim-0": (2000, 200000), "sim-1": (2000, 200000)},
          "--overload": {"sim-1": (500, 1200), "comet-0": (500, 4000), "comet-1": (500, 1200)},
          "--uneven": {"sim-0": (100, 20000), "sim-1": (200, 20000), "comet-1": (1500, 20000)}}

# A run fails unless it comes to these paths of build.py.
MUST_REACH = {"": ["forgetting-a-second", "forgetting-a-key", "ending-a-group", "cancelling-in-a-run"],
              "--overload": ["refusing-for-the-ledger"], "--uneven": ["joining"],
              **dict.fromkeys(RELEASES, ["forgetting-a-second", "cancelling-in-a-run"])}

RUNS = {"--overload": (OVERLOAD_FAULTS, f"-for 190s {OVERLOAD}"), "--uneven": (UNEVEN_FAULTS, f"-for 165s {DISK_PEAK}"),
        "--disks": (DISK_FAULTS, f"-for 290s {DISK_PEAK}"), "--storm": (storm(), f"-for 240s {DISK_PEAK}"),
        "": (FAULTS, f"-for 295s -setback sim-1,60s,76s,100s {PEAKS}"),
        "--skip-syncs": (FAULTS[:2], f"-for 36s {PEAKS}"),
        "--large-blocks": (LARGE_FAULTS, f"-for 70s {LARGE_PEAK}"),
        "--liars": (LIAR_FAULTS, f"-for 220s -liars {','.join(LIARS)} {LIAR_PEAK}"),
        "--snapshots": (SNAPSHOT_FAULTS, f"-for 225s {DISK_PEAK}"),
        "--aimed": (aimed(), f"-for 328s {AIMED_PEAK}"),
        "--skip-block-syncs": ([(10, aim, VALIDATORS, "storing"), (11, start, VALIDATORS)],
                               f"-for 30s {AIMED_PEAK} -settle 20s"),
        **dict.fromkeys(RELEASES, (UPGRADE_FAULTS, f"-for 215s {DISK_PEAK}")),
        "--bad-disks": (BAD_DISK_FAULTS, f"-for 205s {DISK_PEAK}"),
        "--bucket": (BUCKET_FAULTS, f"-for 230s {DISK_PEAK}")}


def audit(faults: list[tuple[Any, ...]], flags: str) -> int:
    note_holders()
    began = time.monotonic()
    load = subprocess.Popen(f"./audit run -dir net -max-silence {MAX_SILENCE}s -keep history.gz {flags}".split())
    try:
        for at, fault, *arguments in faults:
            time.sleep(max(0, began + at - time.monotonic()))
            note_holders()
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
    collect = "--collect" in sys.argv
    mode = " ".join(flag for flag in sys.argv[1:] if flag != "--collect")
    if mode not in RUNS:
        sys.exit(f"usage: hosts.py [{' | '.join(filter(None, RUNS))}] [--collect]")
    minio = shutil.which("minio") if mode == "--bucket" else ""
    if minio is None:
        sys.exit("--bucket needs minio on the PATH")
    os.chdir(tempfile.mkdtemp(prefix="audit-hosts"))
    os.chmod(".", 0o1777)  # A node that is held says so in a file here.
    print("logs are in", os.getcwd(), flush=True)
    build(mode, collect)
    if mode in RELEASES:
        build_released(RELEASES[mode])
    wire()
    liars.extend(LIARS if mode == "--liars" else [])
    try:
        if minio:
            serve_minio(minio)
        else:
            serve_versions()
        plan("released" if mode in RELEASES else "audit", BLOCKS.get(mode, {}), URL)
        if mode in RELEASES:
            outdated.update(name for host in HOSTS for _, name in processes[host])
        install(HOSTS)
        time.sleep(6)
        failed = audit(*RUNS[mode])
        print("in the archive:", sh("du -sh archive/*").split(), flush=True)
    finally:
        unstall()
        ended = kill(HOSTS)
        stop_bucket()
        subprocess.call("rm -rf *.img *.backup archive audit auditliar released", shell=True)
    complaints.extend(f"{name} ended by itself, with status {status}" for name, status in ended.items())
    complaints.extend(f"{name} voted twice" for name in sorted(double_voters() - set(liars)))
    reached = sorted(path.stem for path in Path().glob("*.reached"))
    print("reached:", *reached, "; voted twice:", *sorted(double_voters()), flush=True)
    wanted = MUST_REACH.get(mode, []) + (["collecting", "bypassing-a-collector"] if collect else [])
    complaints.extend(f"the load never came to {name}" for name in wanted if name not in reached)
    sys.exit("\n".join(complaints) or failed)


if __name__ == "__main__":
    main()
