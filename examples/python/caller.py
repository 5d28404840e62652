"""Sends each row of the table `declarations` to customs as a call, and writes its outcome back."""

import json
import time

from psycopg.types.json import Jsonb

from ferry import RETRY_SECONDS, Database, Gateway, Message, Refusal, Unknown, apply_once, retry_seconds, run

SERVICE = "echo"
BATCH_CALLS = 500
ANSWER_SECONDS = 0.02


def storable(value: object) -> Jsonb:
    """PostgreSQL takes no zero byte, and the destination chooses the result. So such a value is stored as its JSON text."""
    text = json.dumps(value)
    return Jsonb(text if "\\u0000" in text.replace("\\\\", "") else value)


def send(gateway: Gateway, db: Database) -> None:
    """A row's shipment is its call's key, so a row that is sent again after a crash is still one call."""
    while True:
        rows = db.execute("SELECT shipment, tonnes FROM declarations WHERE state = 'new' LIMIT %s", [BATCH_CALLS]).fetchall()
        if not rows:
            time.sleep(RETRY_SECONDS)
            continue
        calls = [
            {"from": SERVICE, "to": "customs/clearance", "key": shipment, "json": {"shipment": shipment, "tonnes": tonnes}}
            for shipment, tonnes in rows
        ]
        pause = 0.0
        for (shipment, _), answer in zip(rows, gateway.ask("CallBatch", {"calls": calls})["answers"]):
            try:
                if answer["fate"] == "FATE_SAVED":
                    leave_new(db, shipment, "saved")
                else:
                    pause = max(pause, retry_seconds(answer["failure"]))
            except Refusal as refusal:
                leave_new(db, shipment, settle_refusal(gateway, shipment, answer["failure"]), str(refusal))
        time.sleep(pause)


def settle_refusal(gateway: Gateway, key: str, failure: Message) -> str:
    """Returns a refused row's state. An attempt from before a crash may still save its call, until the key is withdrawn."""
    if failure["retry"] == "RETRY_NEW_KEY":
        return "refused"
    try:
        call = gateway.ask("Withdraw", {"service": SERVICE, "key": key})["call"]
    except Unknown:
        return "unknown"
    return "refused" if call["stage"] == "STAGE_WITHDRAWN" else "saved"


def leave_new(db: Database, shipment: str, state: str, why: str | None = None) -> None:
    """Another copy of the program may have taken the row further, and then it stays."""
    answer = storable(why) if state != "saved" else None
    db.execute("UPDATE declarations SET state = %s, answer = %s WHERE shipment = %s AND state = 'new'", [state, answer, shipment])


def hear(gateway: Gateway, db: Database) -> None:
    def record(outcome: Message) -> None:
        if "\0" in outcome["key"]:
            return  # It is another program's call, since no row can have this key.
        # The key may be another call's. Only the answer to the row's own call tells, and an outcome can overtake that.
        while db.execute("SELECT 1 FROM declarations WHERE shipment = %s AND state = 'new'", [outcome["key"]]).fetchone():
            time.sleep(ANSWER_SECONDS)
        state = "cleared" if outcome["verdict"] == "VERDICT_EXECUTED" else "rolled back"
        answer = next((outcome[form] for form in ("json", "text", "result", "reason") if form in outcome), None)
        db.execute(
            "UPDATE declarations SET state = %s, answer = %s WHERE shipment = %s AND state = 'saved'",
            [state, storable(answer), outcome["key"]],
        )

    apply_once(gateway, db, "Outcomes", {"services": [SERVICE], "encoding": "ENCODING_JSON"}, "outcomes", record)


if __name__ == "__main__":
    run(__doc__, send, hear)
