package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// order is a call's payload.
type order struct {
	Shipment string `json:"shipment"`
	Pallets  int64  `json:"pallets"`
}

// warehouse reserves pallets when it votes, and ships them when the verdict is final. It keeps nothing in memory, so
// its copies can share the callers.
type warehouse struct{ db *sql.DB }

const schema = `
CREATE TABLE IF NOT EXISTS state (
	id INTEGER PRIMARY KEY, stock INTEGER NOT NULL, height INTEGER NOT NULL, position INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS history (id INTEGER PRIMARY KEY, mark TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS shipped (
	caller TEXT NOT NULL, lane INTEGER NOT NULL, call INTEGER NOT NULL,
	shipment TEXT NOT NULL, pallets INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS reserved (
	caller TEXT, lane INTEGER, call INTEGER, pallets INTEGER NOT NULL, PRIMARY KEY (caller, lane, call));
CREATE TABLE IF NOT EXISTS decided (caller TEXT, lane INTEGER, call INTEGER NOT NULL, PRIMARY KEY (caller, lane));
INSERT OR IGNORE INTO history VALUES (1, '');`

const readCursor = `SELECT height, position, mark FROM state, history`

func openDatabase(path string) (*sql.DB, error) {
	return sql.Open("sqlite",
		"file:"+url.PathEscape(path)+"?_pragma=busy_timeout(10000)&_pragma=journal_mode(wal)&_txlock=immediate")
}

// create makes the tables. SQLite does not wait for a lock while it switches a new database to write-ahead logging, so
// a copy that starts beside another has to try again.
func create(ctx context.Context, db *sql.DB) error {
	for {
		_, err := db.ExecContext(ctx, schema)
		if failure, ok := errors.AsType[*sqlite.Error](err); !ok || failure.Code()&0xff != sqlite3.SQLITE_BUSY {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func openWarehouse(ctx context.Context, path string, stock int64) (*warehouse, *ferryv1.Cursor, error) {
	db, err := openDatabase(path)
	if err != nil {
		return nil, nil, err
	}
	w, cursor := &warehouse{db: db}, &ferryv1.Cursor{}
	if err = create(ctx, db); err == nil {
		_, err = db.ExecContext(ctx, `INSERT OR IGNORE INTO state VALUES (1, ?, 0, 0)`, stock)
	}
	if err == nil {
		err = db.QueryRowContext(ctx, readCursor).Scan(&cursor.Height, &cursor.Position, &cursor.Mark)
	}
	if err != nil {
		db.Close()
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, cursor, nil
}

const readFree = `SELECT stock - (SELECT coalesce(sum(pallets), 0) FROM reserved),
	(SELECT coalesce(max(call), 0) FROM decided WHERE (caller, lane) = (?, ?)) FROM state`
const readReserved = `SELECT coalesce(sum(pallets), 0) FROM reserved WHERE (caller, lane, call) = (?, ?, ?)`
const reserve = `REPLACE INTO reserved VALUES (?, ?, ?, ?)`

// vote lets a call that is offered again keep its reservation, which only its verdict deletes.
func (w *warehouse) vote(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
	tx, err := w.db.BeginTx(ctx, nil)
	if err != nil {
		return nil, err
	}
	defer func() { _ = tx.Rollback() }() // It does nothing after Commit.

	var free, had int64
	var decided uint64
	from, lane, votes := run.Pair.From, run.Pair.Lane, make([]client.Vote, len(run.Offers))
	if err := tx.QueryRowContext(ctx, readFree, from, lane).Scan(&free, &decided); err != nil {
		return nil, err
	}
	for i, offer := range run.Offers {
		var o order
		switch err = tx.QueryRowContext(ctx, readReserved, from, lane, offer.Index).Scan(&had); {
		case err != nil:
		// Unmarshal alone would mend a name that is not Unicode, and so release another shipment.
		case !jsontext.Value(offer.Payload).IsValid() || json.Unmarshal(offer.Payload, &o) != nil || o.Pallets <= 0:
			votes[i] = client.Vote{Refuse: true, Result: []byte(`an order is {"shipment": NAME, "pallets": COUNT}`)}
		case o.Pallets > free+had || offer.Index <= decided: // Another copy may have applied the verdict.
			votes[i] = client.Vote{Refuse: true, Result: []byte("not enough stock")}
		default:
			free, votes[i].Result = free+had-o.Pallets, fmt.Appendf(nil, `{"released": %d}`, o.Pallets)
			_, err = tx.ExecContext(ctx, reserve, from, lane, offer.Index, o.Pallets)
		}
		if err != nil {
			return nil, err
		}
	}
	return votes, tx.Commit()
}

const apply = `
DELETE FROM reserved WHERE (caller, lane, call) = (?1, ?2, ?3);
INSERT OR REPLACE INTO decided VALUES (?1, ?2, ?3);
INSERT INTO shipped SELECT ?1, ?2, ?3, ?4, ?5 WHERE ?5 > 0;
UPDATE state SET stock = stock - ?5`

// commit stores the effects and the cursor in one transaction, so a crash keeps both or neither.
func (w *warehouse) commit(ctx context.Context, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
	tx, err := w.db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }()

	// Another copy of the worker may have stored some of these, and more.
	stored := &ferryv1.Cursor{}
	if err := tx.QueryRowContext(ctx, readCursor).Scan(&stored.Height, &stored.Position, &stored.Mark); err != nil {
		return err
	}
	decisions, next = client.Unapplied(decisions, next, stored)

	for _, d := range decisions {
		var o order
		if d.Verdict == ferryv1.Verdict_VERDICT_EXECUTED {
			_ = json.Unmarshal(d.Payload, &o) // vote accepts no order that fails here.
		}
		if _, err := tx.ExecContext(ctx, apply, d.Pair.From, d.Pair.Lane, d.Index, o.Shipment, o.Pallets); err != nil {
			return err
		}
	}
	const move = `UPDATE state SET height = ?1, position = ?2; UPDATE history SET mark = ?3`
	if _, err := tx.ExecContext(ctx, move, next.Height, next.Position, next.Mark); err != nil {
		return err
	}
	return tx.Commit()
}
