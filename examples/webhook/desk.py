"""An HTTP service for the webhook connector. It sells pallets from a stock, and a call's payload says how many."""

import argparse
import base64
import contextlib
import hmac
import http.server
import json
import pathlib
import re
import sqlite3
import time

LARGEST_REQUEST = 4 << 20
SCHEMA = """
CREATE TABLE IF NOT EXISTS stock AS SELECT 100 AS pallets;
CREATE TABLE IF NOT EXISTS answers (id TEXT PRIMARY KEY, answer TEXT);
CREATE TABLE IF NOT EXISTS reserved (call TEXT PRIMARY KEY, pallets INTEGER);
CREATE TABLE IF NOT EXISTS pairs (pair TEXT PRIMARY KEY, highest INTEGER);
"""


def refuse(why: str) -> dict:
    return {"vote": "refuse", "result": why}


def vote(db: sqlite3.Connection, offer: dict) -> dict:
    pair = f"{offer['from']} {offer['to']} {offer['lane']}"
    if db.execute("SELECT 1 FROM answers WHERE id = ?", ["verdict_" + offer["call"]]).fetchone():
        return refuse("the call has ended")
    if db.execute("SELECT 1 FROM pairs WHERE pair = ? AND highest > ?", [pair, offer["index"]]).fetchone():
        return refuse("a later call is already reserved")
    if not re.fullmatch("[1-9][0-9]{0,5}", offer.get("payload", "").strip()):
        return refuse("the payload is a number of pallets")
    pallets = int(offer["payload"].strip())
    (free,) = db.execute("SELECT pallets - (SELECT total(pallets) FROM reserved) FROM stock").fetchone()
    if pallets > free:
        return refuse("not enough stock")
    db.execute("INSERT INTO reserved VALUES (?, ?)", [offer["call"], pallets])
    db.execute("REPLACE INTO pairs VALUES (?, ?)", [pair, offer["index"]])
    return {"vote": "accept", "result": f"sold {pallets}"}


def apply(db: sqlite3.Connection, verdict: dict) -> None:
    if verdict["verdict"] == "executed":
        db.execute("UPDATE stock SET pallets = pallets - ?", [int(verdict["payload"].strip())])
    if verdict["verdict"] != "pending":
        db.execute("DELETE FROM reserved WHERE call = ?", [verdict["call"]])


def answer_once(db: sqlite3.Connection, request_id: str, request: dict) -> str:
    """Stores a request's answer in the same transaction as its effects, and gives a repeat that answer."""
    with db:
        db.execute("BEGIN IMMEDIATE")
        if stored := db.execute("SELECT answer FROM answers WHERE id = ?", [request_id]).fetchone():
            return stored[0]
        answer = "{}"
        if request["type"] == "call.offer":
            answer = json.dumps(vote(db, request["data"]))
        elif request["type"] == "call.verdict":
            apply(db, request["data"])
        db.execute("INSERT INTO answers VALUES (?, ?)", [request_id, answer])
        return answer


def is_signed(headers, body: bytes) -> bool:
    stamp = headers.get("webhook-timestamp", "")
    signed = f"{headers.get('webhook-id')}.{stamp}.".encode() + body
    wanted = b"v1," + base64.b64encode(hmac.digest(secret, signed, "sha256"))
    given = headers.get("webhook-signature", "").encode().split()
    return any(hmac.compare_digest(wanted, one) for one in given) and abs(time.time() - int(stamp)) < 300


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        size = int(self.headers.get("Content-Length", 0))
        if not 0 <= size <= LARGEST_REQUEST:
            return self.send_error(413)
        body = self.rfile.read(size)
        if not is_signed(self.headers, body):
            return self.send_error(401)
        with contextlib.closing(sqlite3.connect(args.database)) as db:
            answer = answer_once(db, self.headers["webhook-id"], json.loads(body)).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("port", type=int)
    parser.add_argument("secret_file", type=pathlib.Path)
    parser.add_argument("database")
    args = parser.parse_args()
    secret = base64.b64decode(args.secret_file.read_text().strip().removeprefix("whsec_"))
    with contextlib.closing(sqlite3.connect(args.database)) as database:
        database.executescript(SCHEMA)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", args.port), Handler)
    print(f"http://127.0.0.1:{server.server_port}", flush=True)
    server.serve_forever()
