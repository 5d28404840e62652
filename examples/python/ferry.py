"""What the caller and the worker share: a gateway's API over plain HTTPS, and a cursor kept in PostgreSQL."""

import argparse
import functools
import http.client
import json
import os
import ssl
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psycopg
from psycopg.types.json import Jsonb

# A message of the API as JSON. Fields with their zero value are left out, and 64-bit numbers are strings.
Message = dict[str, Any]
Database = psycopg.Connection[tuple[Any, ...]]

# A request may wait 30 s for its block. A stream is never silent for so long, unless it is broken.
TIMEOUT_SECONDS = 40
# The pause after a failure doubles between these.
RETRY_SECONDS = 0.2
LAST_RETRY_SECONDS = 3.2


class Refusal(Exception):
    """An error that sending the request again would not change."""


class Unknown(Refusal):
    """A refusal that may hide a saved call: its key is forgotten, or its block is lost. Never send it under a new key."""


class Gateway:
    """One gateway, trusted by its own certificate."""

    def __init__(self, address: str, certificate: Path, token: Path) -> None:
        self.address = address
        self.trust = ssl.create_default_context(cafile=certificate)
        self.headers = {"Authorization": f"Bearer {token.read_text().strip()}", "Content-Type": "application/json"}

    def ask(self, method: str, request: Message) -> Message:
        """Sends a request until it is answered. Every request of the API is safe to repeat."""
        return next(self.follow(method, lambda: request))

    def follow(self, method: str, request: Callable[[], Message]) -> Iterator[Message]:
        """Yields a stream's responses for ever. After a failure it makes the request afresh."""
        pause = RETRY_SECONDS
        while True:
            connection = http.client.HTTPSConnection(self.address, context=self.trust, timeout=TIMEOUT_SECONDS)
            asked = 0.0
            try:
                connection.request("POST", f"/ferry.v1.GatewayService/{method}", json.dumps(request()), self.headers)
                response = connection.getresponse()
                for line in response:
                    message = json.loads(line)
                    if response.status != http.client.OK or "error" in message:
                        asked = retry_seconds(failure_of(message))
                        break
                    pause = RETRY_SECONDS
                    yield message
            except ssl.SSLCertVerificationError:
                raise
            except (OSError, http.client.HTTPException, json.JSONDecodeError) as broken:
                print(f"{method}: {broken!r}; trying again", file=sys.stderr)
            finally:
                connection.close()
            time.sleep(max(pause, asked))
            pause = min(2 * pause, LAST_RETRY_SECONDS)


def failure_of(message: Message) -> Message:
    """Returns the gateway's account of an error. One that has none is a proxy's, and counts as a broken connection."""
    match message:
        case {"details": [{"debug": failure}]} | {"error": {"details": [{"debug": failure}]}}:
            return dict(failure)
    raise http.client.HTTPException(message)


def retry_seconds(failure: Message) -> float:
    """Returns how long to wait before the same request is sent again, unless that would not help."""
    if failure["cause"] in ("CAUSE_FORGOTTEN", "CAUSE_HISTORY_LOST"):
        raise Unknown(failure["message"])
    if failure["retry"] != "RETRY_SAME_KEY":
        raise Refusal(failure["message"])
    return max(RETRY_SECONDS, float(failure.get("retryAfterMs", 0)) / 1000)


def place(cursor: Message) -> tuple[int, int]:
    return int(cursor.get("height", 0)), cursor.get("position", 0)


def apply_once(gateway: Gateway, db: Database, method: str, request: Message, events: str, apply: Callable[[Message], None]) -> None:
    """Passes each event of a stream to apply, in the transaction that stores the cursor, for ever.

    So a crash keeps both the effects and the cursor, or neither. The cursor's row is locked and read
    again each time, which makes a second copy of the program harmless.
    """
    name = f"{method} {json.dumps(request, sort_keys=True)}"
    db.execute("INSERT INTO cursors VALUES (%s, '{}') ON CONFLICT DO NOTHING", [name])

    def stored() -> Message:
        [(cursor,)] = db.execute("SELECT cursor FROM cursors WHERE stream = %s FOR UPDATE", [name])
        return dict(cursor)

    for response in gateway.follow(method, lambda: {**request, "cursor": stored()}):
        with db.transaction():
            done = place(stored())
            for event in response.get(events, []):
                if (int(event.get("height") or response["height"]), event.get("position", 0)) >= done:
                    apply(event)
            if place(response["cursor"]) > done:
                db.execute("UPDATE cursors SET cursor = %s WHERE stream = %s", [Jsonb(response["cursor"]), name])


def start(task: Callable[[], None]) -> threading.Thread:
    """Runs a task that is meant to last in a thread of its own. The program exits if it ends."""

    def guarded() -> None:
        try:
            task()
        except Exception:
            traceback.print_exc()
        os._exit(1)

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def run(description: str | None, *tasks: Callable[[Gateway, Database], None]) -> None:
    """Runs the tasks side by side, each with its own connection, and exits when one fails."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("address", help="the gateway's host:port")
    parser.add_argument("certificate", type=Path, help="the gateway's certificate")
    parser.add_argument("token", type=Path, help="a file with the token")
    parser.add_argument("database", help="a PostgreSQL connection string")
    args = parser.parse_args()
    gateway = Gateway(args.address, args.certificate, args.token)

    def with_database(task: Callable[[Gateway, Database], None]) -> None:
        task(gateway, psycopg.connect(args.database, autocommit=True))

    threads = [start(functools.partial(with_database, task)) for task in tasks]
    threads[0].join()
