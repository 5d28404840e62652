"""Prints each run's figures from the output of Go benchmarks: table.py BEFORE AFTER"""

import collections
import statistics
import sys

UNITS = ("ops/s", "calls/s/way", "cpu-us/op")


def read(path: str) -> dict[tuple[str, str], list[float]]:
    found = collections.defaultdict(list)
    for line in open(path):
        if line.startswith("pkg:"):
            package = line.strip().rpartition("/")[2]
        elif line.startswith("Benchmark"):
            name, *words = line.split()
            name = package + "/" + name.removeprefix("Benchmark").rpartition("-")[0]
            for value, unit in zip(words[1::2], words[2::2]):
                if unit in UNITS:
                    found[name.removeprefix("interfaces/"), unit].append(float(value))
    return found


def main() -> None:
    before, after = map(read, sys.argv[1:])
    for key in before:
        runs = (" ".join(f"{value:.4g}" for value in side[key]) for side in (before, after))
        if after[key]:
            print(f"{statistics.median(after[key]) / statistics.median(before[key]):.2f}", *key, *runs, sep="\t")


main()
