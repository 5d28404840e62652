"""Serves customs/clearance: clears shipments of up to 40 tonnes, and enters each in the table `cleared`."""

import queue
import threading
import time

from ferry import Database, Gateway, Message, apply_once, run, start

REQUEST = {"service": "clearance", "encoding": "ENCODING_JSON"}
MAX_TONNES = 40
THREADS = 8
entered = threading.Event()


def judge(declaration: object) -> Message:
    """Returns a vote. It depends on the call alone, so there is nothing to reserve or to undo."""
    match declaration:
        case {"shipment": str(shipment), "tonnes": int(tonnes)} if "\0" not in shipment and not isinstance(tonnes, bool):
            if 0 < tonnes <= MAX_TONNES:
                return {"json": {"cleared": shipment}}
            return {"refuse": True, "text": f"a shipment weighs 1 to {MAX_TONNES} tonnes"}
    return {"refuse": True, "text": 'a declaration is {"shipment": NAME, "tonnes": COUNT}'}


def vote(gateway: Gateway, _: Database) -> None:
    """Answers runs in the order in which they come. Copies may share the pairs, since none reserves anything."""
    runs: queue.SimpleQueue[Message] = queue.SimpleQueue()

    def answer() -> None:
        while calls := runs.get():
            votes = [{"index": offer["index"], **judge(offer.get("json"))} for offer in calls["offers"]]
            gateway.ask("Vote", {"ballots": [{"pair": calls["pair"], "round": calls["round"], "votes": votes}]})

    for _thread in range(THREADS):
        start(answer)
    for response in gateway.follow("Offers", lambda: {**REQUEST, "concurrency": THREADS, "maxRun": 256, "shared": True}):
        for calls in response.get("runs", []):
            runs.put(calls)


def commit(gateway: Gateway, db: Database) -> None:
    """A vote is only a promise. The work is done here, once the verdict is final."""

    def enter(decision: Message) -> None:
        if decision["verdict"] == "VERDICT_EXECUTED":
            declaration = decision["json"]
            db.execute("INSERT INTO cleared VALUES (%s, %s, %s)", [decision["pair"]["from"], declaration["shipment"], declaration["tonnes"]])
            entered.set()

    apply_once(gateway, db, "Verdicts", REQUEST, "decisions", enter)


def report(gateway: Gateway, db: Database) -> None:
    """Says how far the verdicts are applied, so that `ferry doctor` notices if that stops."""
    entered.set()  # The last run may have ended between a verdict and its report.
    while entered.wait():
        entered.clear()
        for (cursor,) in db.execute("SELECT cursor FROM cursors WHERE stream ^@ 'Verdicts' FOR UPDATE"):
            gateway.ask("Applied", {"service": REQUEST["service"], "cursor": cursor})
            if cursor.get("position"):  # The ledger counts whole blocks, so the rest of this one is still to report.
                entered.set()
        time.sleep(5)


if __name__ == "__main__":
    run(__doc__, vote, commit, report)
