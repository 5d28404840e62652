"""Builds the audit and its liar with a wall clock that a file can move, and moments at which a file can hold a node."""
import json
import os
import re
from pathlib import Path

from machines import sh

ROOT = Path(__file__).resolve().parents[2]
# The release that each schedule of an upgrade begins with.
RELEASES = {"--upgrade": "d3d813ff"}

SHIFTER = """package main

import ("os"; "strconv"; "time")

func init() {
	read := func() {
		text, _ := os.ReadFile(os.Getenv("CLOCK_FILE"))
		if seconds, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			time.Shift = seconds
		}
	}
	read()
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			read()
		}
	}()
}
"""

HOLDER = """

func holdAt(moment string) {
	file := os.Getenv("AIM_FILE")
	if text, _ := os.ReadFile(file); string(text) == moment {
		_ = os.WriteFile(file+".held", nil, 0o644)
		select {}
	}
}
"""

MARKER = """

var markedPaths sync.Map

func markPath(name string) {
	if _, marked := markedPaths.LoadOrStore(name, true); !marked {
		_ = os.WriteFile(name+".reached", nil, 0o666)
	}
}
"""

COMET, STORE = "internal/engine/comet", "internal/storage/store"

# A goroutine is held on entering the function.
MOMENTS = {
    "running": (COMET, "func (x *execution) apply("),  # a part of the block has come, and none of it has been voted on
    "keeping": (COMET, "func (r *recent) ExtendLog("),  # it may be prevoted, and is not on the disk
    "deciding": (COMET, "func (r *recent) decide("),  # a quorum has precommitted, and the decision is not on the disk
    "decided": (COMET, "func (c *chain) commit("),  # the decision is synced
    "signing": (COMET, "func (n *node) sign("),  # the watermark is written, and not yet synced
    "publishing": (COMET, "func (b *blocks) attest("),  # a quorum has signed
    "storing": (STORE, "func (s *Store) Commit("),  # the block may have been published, and is not in the store
    "filing": (STORE, "func (s *Store) Attest("),  # it is in the store, and its attestation is not
}

# The first process to come to one of these statements leaves a file, which shows that the load has reached it.
PATHS = {
    "joining": ("internal/host/parking.go", "return parked{newer.peer, joined, newer.from}"),
    "forgetting-a-second": ("broker/seconds.go", "b.store.Delete(s.head)"),
    "forgetting-a-key": ("broker/seconds.go", "b.store.Delete(b.keys.whole(id.bytes[:]))"),
    "ending-a-group": (f"{STORE}/sieve.go", "s.deleted, s.ranged = append(s.deleted, key, last), true"),
    "cancelling-in-a-run": ("broker/runs.go", "from := b.runFrom(p, index)"),
    "refusing-for-the-ledger": ("internal/gateway/submit/admission.go", "return a.overloaded(limit)"),
    "refusing-for-a-peer": ("internal/gateway/submit/admission.go", "return a.backedUp("),
    "collecting": (f"{COMET}/courier/courier.go", "c.passedOn[stage] = true"),
    "bypassing-a-collector": (f"{COMET}/courier/courier.go", "c.bypassCollector()\n\t}\n\tif c.waits()"),
}

# Each planted bug leaves out some syncs.
BUGS = {
    "--skip-syncs": [(f"{STORE}/log.go", "l.file.SyncData()"),
                     ("internal/engine/watermark/watermark.go", "f.file.SyncData()")],
    "--skip-block-syncs": [(f"{STORE}/journal.go", "j.file.SyncData()"), (f"{COMET}/old_files.go", " file.SyncData()")],
}


def build_released(commit: str) -> None:
    """Builds the audit of a release, which has its nodes, gateways and relays."""
    sh(f"mkdir source && git -C {ROOT} archive {commit} | tar -x -C source"
       " && go -C source build -o $PWD/released ./harness/audit && rm -r source")


def patched(mode: str, collect: bool) -> dict[Path, str]:
    """Returns the text of each file that differs in the build, and fails if a place to patch is gone."""
    source = Path(sh(f"go -C {ROOT} env GOROOT").strip()) / "src"
    texts = {ROOT / "harness" / program / "shift.go": SHIFTER for program in ("audit", "auditliar")}

    def patch(path: Path, old: str, new: str) -> None:
        text = texts.get(path) or path.read_text()
        assert old in text, f"{path} has changed"
        texts[path] = text.replace(old, new)

    now = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
    patch(source / "time/time.go", now, f"var Shift int64\n\n{now}\tsec += Shift\n")
    for moment, (package, function) in MOMENTS.items():
        texts[ROOT / package / "aim.go"] = f'package {Path(package).name}\n\nimport "os"{HOLDER}'
        opening = re.compile(re.escape(function) + r".*?\{\n", re.DOTALL)
        found = [(path, text) for path in (ROOT / package).glob("*.go") for text in opening.findall(path.read_text())]
        assert len(found) == 1, f"{package} has no {function}"
        path, old = found[0]
        patch(path, old, f'{old}\tholdAt("{moment}")\n')
    for name, (file, statement) in PATHS.items():
        path = ROOT / file
        texts[path.with_name("marker.go")] = f'package {path.parent.name}\n\nimport ("os"; "sync"){MARKER}'
        patch(path, statement, f'markPath("{name}"); {statement}')
    if collect:
        patch(ROOT / COMET / "parcels.go", "const leastCollected = ", "const leastCollected = 4 // not ")
    for file, sync in BUGS.get(mode, []):
        patch(ROOT / file, sync, "error(nil)")
    return texts


def build(mode: str, collect: bool) -> None:
    overlay = {}
    for n, (path, text) in enumerate(patched(mode, collect).items()):
        overlay[str(path)] = os.path.abspath(f"overlay{n}.txt")
        Path(overlay[str(path)]).write_text(text)
    Path("overlay.json").write_text(json.dumps({"Replace": overlay}))
    sh(f"go -C {ROOT} build -overlay $PWD/overlay.json -o $PWD/ ./harness/audit ./harness/auditliar")
