"""Answers a worker's offers so that no backlog, on however many pairs, makes a call stall while the worker has time to spare."""

import json
import queue
import threading
import time
from collections import OrderedDict, deque
from collections.abc import Callable

from ferry import Gateway, Message, start

# A request waits for its block, so several are in flight. Each has the votes of at most so long, and so many bytes.
VOTE_REQUESTS = 32
GATHER_SECONDS = 0.1
GATHER_BYTES = 1 << 20


class Offers:
    """The offers that have no vote yet. Pairs take turns, one offer each."""

    def __init__(self) -> None:
        self.pairs: OrderedDict[tuple[str, int], deque[tuple[Message, Message]]] = OrderedDict()
        self.changed = threading.Condition()

    def add(self, run: Message) -> None:
        with self.changed:
            waiting = self.pairs.setdefault((run["pair"]["from"], run["pair"].get("lane", 0)), deque())
            if run.get("restart"):
                waiting.clear()  # Votes on the earlier offers would be void.
            ballot = {"pair": run["pair"], "round": run.get("round", 0)}
            waiting.extend((ballot, offer) for offer in run["offers"])
            self.changed.notify()

    def take(self) -> tuple[Message, Message]:
        """Waits for an offer, and returns it after the pair and round that its ballot must name."""
        with self.changed:
            self.changed.wait_for(lambda: self.pairs)
            name, waiting = self.pairs.popitem(last=False)
            if len(waiting) > 1:
                self.pairs[name] = waiting
            return waiting.popleft()


def vote_in_turns(gateway: Gateway, request: Message, judge: Callable[[Message], Message]) -> None:
    """Sends judge's vote on each offer, for ever. A vote must depend on its call alone."""
    offers = Offers()
    requests: queue.Queue[Message] = queue.Queue(maxsize=1)

    def read() -> None:
        for response in gateway.follow("Offers", lambda: request):
            for run in response.get("runs", []):
                offers.add(run)

    def send() -> None:
        while True:
            gateway.ask("Vote", requests.get())

    for task in [read] + [send] * VOTE_REQUESTS:
        start(task)
    while True:
        ballots: list[Message] = []
        size, due = 0, time.monotonic() + GATHER_SECONDS
        while not ballots or offers.pairs and size < GATHER_BYTES and time.monotonic() < due:
            ballot, offer = offers.take()
            ballots.append({**ballot, "votes": [{"index": offer["index"], **judge(offer)}]})
            size += len(json.dumps(ballots[-1]))
        requests.put({"ballots": ballots})
