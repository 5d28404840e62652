"""Serves customs/clearance: clears shipments of up to 40 tonnes, and enters each in the table `cleared`."""

from ferry import Database, Gateway, Message, apply_once, run
from voting import vote_in_turns

REQUEST = {"service": "clearance", "encoding": "ENCODING_JSON"}
MAX_TONNES = 40


def judge(declaration: object) -> Message:
    """Returns a vote. It depends on the call alone, so there is nothing to reserve or to undo."""
    match declaration:
        case {"shipment": str(shipment), "tonnes": int(tonnes)} if "\0" not in shipment and not isinstance(tonnes, bool):
            if 0 < tonnes <= MAX_TONNES:
                return {"json": {"cleared": shipment}}
            return {"refuse": True, "text": f"a shipment weighs 1 to {MAX_TONNES} tonnes"}
    return {"refuse": True, "text": 'a declaration is {"shipment": NAME, "tonnes": COUNT}'}


def vote(gateway: Gateway, _: Database) -> None:
    vote_in_turns(gateway, REQUEST, lambda offer: judge(offer.get("json")))


def commit(gateway: Gateway, db: Database) -> None:
    """A vote is only a promise. The work is done here, once the verdict is final."""

    def enter(decision: Message) -> None:
        if decision["verdict"] == "VERDICT_EXECUTED":
            declaration = decision["json"]
            db.execute("INSERT INTO cleared VALUES (%s, %s, %s)", [decision["pair"]["from"], declaration["shipment"], declaration["tonnes"]])

    apply_once(gateway, db, "Verdicts", REQUEST, "decisions", enter)


if __name__ == "__main__":
    run(__doc__, vote, commit)
