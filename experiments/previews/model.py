"""Share of relay-loss.toml's 12 s windows in which over 1% of all calls are late."""

import bisect
import random

BLOCKS = 60_000
INTERVAL_MS, JITTER_MS, FINALITY_MS = 1000, 100, 500
PHASE_MS = 494.2  # of port/1 after port/0, as the scenario's seed draws it
HOT_PER_MS = 5
OTHER_STEPS_PER_MS = 3 * 0.525 + 0.675  # port/0's share of the mesh, and of clearances
OTHERS_LATE = 0.004  # as measured on all other routes
WINDOW_BLOCKS, WINDOW_CALLS = 12, 600_000


def cuts(phase: float) -> list[float]:
    return [INTERVAL_MS * i + phase + random.uniform(-JITTER_MS, JITTER_MS) for i in range(BLOCKS + 9)]


def failed_share(hop_ms: float, block_steps: float) -> float:
    random.seed(1)
    source, destination = cuts(0), cuts(PHASE_MS)

    def outcome_block(block: int, delay: float) -> int:
        decided = bisect.bisect_right(destination, source[block] + FINALITY_MS + delay)
        return bisect.bisect_right(source, destination[decided] + FINALITY_MS + delay)

    arrivals: list[list[tuple[int, float, int]]] = [[] for _ in source]
    for block in range(1, BLOCKS):
        calls = HOT_PER_MS * (source[block] - source[block - 1])
        arrivals[outcome_block(block, hop_ms)].append((block, calls, outcome_block(block, 0)))

    late = [0.0] * BLOCKS
    waiting: list[tuple[int, float, int]] = []
    for block in range(1, BLOCKS + 8):
        room = block_steps - (source[block] - source[block - 1]) * (HOT_PER_MS + OTHER_STEPS_PER_MS)
        waiting += arrivals[block]
        while waiting and room > 0:
            saved, calls, floor = waiting.pop(0)
            applied = min(room, calls)
            room -= applied
            if block > floor:
                late[saved] += applied
            if applied < calls:
                waiting.insert(0, (saved, calls - applied, floor))

    starts = range(0, BLOCKS - WINDOW_BLOCKS, WINDOW_BLOCKS)
    return sum(sum(late[i : i + WINDOW_BLOCKS]) / WINDOW_CALLS + OTHERS_LATE > 0.01 for i in starts) / len(starts)


for steps in (20_000, float("inf")):
    print(f"{steps} steps:", *(f"{ms} ms {failed_share(ms, steps):.0%}" for ms in (0, 1, 2, 3, 15)), sep="  ")
