"""Share of relay-loss.toml's 12 s windows in which over 1% of all calls are late."""

import bisect
import random
from collections import deque
from dataclasses import dataclass

BLOCKS = 60_000
INTERVAL_MS, JITTER_MS, FINALITY_MS = 1000, 100, 500
PHASE_MS = 494.2  # of port/1 after port/0, as the scenario's seed draws it
HOT_PER_MS, OTHER_CALLS_PER_MS = 5, 0.525
OTHER_DELIVERED_PER_MS = 2 * OTHER_CALLS_PER_MS + 0.675  # port/0's share of the mesh, and of clearances
CALLS_PER_MS = HOT_PER_MS + OTHER_CALLS_PER_MS
DEFERRED_OTHERS_LATE = 0.7  # the rest still make a slower destination's block
WINDOW_BLOCKS, WINDOW_CALLS = 12, 600_000


@dataclass
class Work:
    """Calls that were sent for one block of port/0, and the block of their outcomes on the floor."""

    sent: int
    floor: int
    calls: float


def take(queue: deque[Work], room: float) -> list[Work]:
    taken = []
    while queue and room > 0:
        first = queue[0]
        taken.append(Work(first.sent, first.floor, min(room, first.calls)))
        room -= taken[-1].calls
        first.calls -= taken[-1].calls
        if first.calls <= 0:
            queue.popleft()
    return taken


def cuts(phase: float) -> list[float]:
    return [INTERVAL_MS * i + phase + random.uniform(-JITTER_MS, JITTER_MS) for i in range(BLOCKS + 9)]


def failed_share(hop_ms: float, block_steps: float, others_late: float, give_way: bool = False) -> float:
    random.seed(1)
    source, destination = cuts(0), cuts(PHASE_MS)

    def outcome_block(block: int, delay: float) -> int:
        decided = bisect.bisect_right(destination, source[block] + FINALITY_MS + delay)
        return bisect.bisect_right(source, destination[decided] + FINALITY_MS + delay)

    arrivals: list[list[Work]] = [[] for _ in source]
    unsaved: deque[Work] = deque()
    receipts: deque[Work] = deque()
    late, crowded = [0.0] * BLOCKS, False
    for block in range(1, BLOCKS):
        span = source[block] - source[block - 1]
        unsaved.append(Work(block, outcome_block(block, 0), span * CALLS_PER_MS))
        receipts += arrivals[block]
        room = block_steps - span * OTHER_DELIVERED_PER_MS
        spare = room - sum(work.calls for work in receipts)
        for_new = spare if give_way and not crowded and spare >= 0 else max(spare, block_steps / 2)
        crowded = spare < sum(work.calls for work in unsaved)
        for work in take(unsaved, for_new):
            room -= work.calls
            hot = work.calls * HOT_PER_MS / CALLS_PER_MS
            arrivals[outcome_block(block, hop_ms)].append(Work(work.sent, work.floor, hot))
            if work.sent != block:
                late[work.sent] += (work.calls - hot) * DEFERRED_OTHERS_LATE
        for work in take(receipts, room):
            if block > work.floor:
                late[work.sent] += work.calls

    starts = range(0, BLOCKS - 2 * WINDOW_BLOCKS, WINDOW_BLOCKS)
    return sum(sum(late[i : i + WINDOW_BLOCKS]) / WINDOW_CALLS + others_late > 0.01 for i in starts) / len(starts)


# Other routes, as measured: 0.4% late without forecasts, and 0.07% with them.
for steps in (20_000, float("inf")):
    print(f"{steps} steps:", *(f"{ms} ms {failed_share(ms, steps, 0.004):.0%}" for ms in (0, 1, 2, 3, 15)), sep="  ")
print(f"with forecasts: {failed_share(0, 20_000, 0.0007):.1%}")
print(f"and new calls giving way: {failed_share(0, 20_000, 0.0007, give_way=True):.1%}")
