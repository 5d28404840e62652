"""Prints where a running bench spends its CPU, kernel included: shares.py SECONDS ROLE roots|leaves|within

ROLE is ledger, gateway or relay. Shares are in % of that role's samples. It needs perf.
"""

import collections
import pathlib
import re
import subprocess
import sys
import tempfile

WRAPPER = re.compile(r"goexit|\.Go\.func|gowrap|mesh\.Run|\.answer$|keepDialling|\.dial$|mesh\.serve|-fm$|driveToEnd")


def roles() -> dict[str, str]:
    """Maps each process to its first argument."""
    found = {}
    for path in pathlib.Path("/proc").glob("[0-9]*/cmdline"):
        words = path.read_bytes().decode().split("\0")
        if "ferry" in words[0]:
            found[path.parent.name] = words[2] if words[1:3] == ["bench", "bucket"] else words[1]
    return found


def sample(seconds: str) -> list[tuple[str, list[str]]]:
    """Returns each sample's process and its stack, outermost first."""
    with tempfile.TemporaryDirectory() as folder:
        data = folder + "/perf"
        record = ["perf", "record", "-a", "-g", "-F", "199", "-o", data, "--", "sleep", seconds]
        subprocess.run(record, capture_output=True, check=True)
        script = ["perf", "script", "-i", data, "-F", "pid,ip,sym", "--no-inline"]
        text = subprocess.run(script, capture_output=True, check=True, text=True).stdout
    samples = []
    for block in text.strip().split("\n\n"):
        pid, *frames = block.strip().split("\n")
        names = [re.sub(r"\[.*\]|^.*/|[(*)]|\.abi0", "", frame.strip().partition(" ")[2]) for frame in frames]
        samples.append((pid.strip(), [name for name in reversed(names) if name]))
    return samples


def main() -> None:
    seconds, role, view = sys.argv[1:]
    role_of, samples = roles(), sample(seconds)
    cores = collections.Counter(role_of.get(pid, "idle" if pid == "0" else "other") for pid, _ in samples)
    print("cores:", *(f"{name} {count / 199 / float(seconds):.2f};" for name, count in cores.most_common()))
    shares: collections.Counter[str] = collections.Counter()
    for pid, stack in samples:
        stack = [name for name in stack if not WRAPPER.search(name)]
        if role_of.get(pid) == role:
            shares.update({"roots": stack[:1], "leaves": stack[-1:], "within": set(stack[1:])}[view])
    print(*(f"{100 * count / cores[role]:.1f} {name[-24:]};" for name, count in shares.most_common(55)))


main()
