package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"net/url"

	_ "modernc.org/sqlite"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// order is a call's payload.
type order struct {
	Shipment string `json:"shipment"`
	Pallets  int64  `json:"pallets"`
}

// warehouse promises pallets when it votes, and ships them when the verdict is final.
type warehouse struct {
	db *sql.DB
	// free is the stock that is neither shipped nor reserved. Reservations need not survive a crash,
	// because the votes that made them do not.
	free int64
}

const schema = `
CREATE TABLE IF NOT EXISTS state (
	id INTEGER PRIMARY KEY, stock INTEGER NOT NULL, height INTEGER NOT NULL, position INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS history (id INTEGER PRIMARY KEY, mark TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS shipped (
	caller TEXT NOT NULL, lane INTEGER NOT NULL, call INTEGER NOT NULL,
	shipment TEXT NOT NULL, pallets INTEGER NOT NULL);
INSERT OR IGNORE INTO history VALUES (1, '');`

const readState = `SELECT stock, height, position, mark FROM state, history`

func openDatabase(path string) (*sql.DB, error) {
	return sql.Open("sqlite",
		"file:"+url.PathEscape(path)+"?_pragma=busy_timeout(10000)&_pragma=journal_mode(wal)&_txlock=immediate")
}

func openWarehouse(ctx context.Context, path string, stock int64) (*warehouse, *ferryv1.Cursor, error) {
	db, err := openDatabase(path)
	if err != nil {
		return nil, nil, err
	}
	w, cursor := &warehouse{db: db}, &ferryv1.Cursor{}
	if _, err = db.ExecContext(ctx, schema); err == nil {
		_, err = db.ExecContext(ctx, `INSERT OR IGNORE INTO state VALUES (1, ?, 0, 0)`, stock)
	}
	if err == nil {
		err = db.QueryRowContext(ctx, readState).Scan(&w.free, &cursor.Height, &cursor.Position, &cursor.Mark)
	}
	if err != nil {
		db.Close()
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, cursor, nil
}

func (w *warehouse) vote(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
	votes := make([]client.Vote, len(run.Offers))
	for i, offer := range run.Offers {
		var o order
		switch {
		case json.Unmarshal(offer.Payload, &o) != nil || o.Pallets <= 0:
			votes[i] = client.Vote{Refuse: true, Result: []byte(`an order is {"shipment": NAME, "pallets": COUNT}`)}
		case o.Pallets > w.free:
			votes[i] = client.Vote{Refuse: true, Result: []byte("not enough stock")}
		default:
			w.free -= o.Pallets
			votes[i] = client.Vote{
				Result:  fmt.Appendf(nil, `{"released": %d}`, o.Pallets),
				Release: func() { w.free += o.Pallets },
			}
		}
	}
	return votes, nil
}

// shipped is the order that a decision lets out. It is empty for a call that was rolled back.
func shipped(d *ferryv1.Decision) (o order) {
	if d.Verdict == ferryv1.Verdict_VERDICT_EXECUTED {
		_ = json.Unmarshal(d.Payload, &o) // vote accepts no order that fails here.
	}
	return o
}

// commit stores the effects and the cursor in one transaction, so a crash keeps both or neither.
func (w *warehouse) commit(ctx context.Context, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
	for _, d := range decisions {
		w.free -= shipped(d).Pallets
	}
	tx, err := w.db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // It does nothing after Commit.

	// A second copy of the worker may have stored some of these, and more.
	stock, stored := int64(0), &ferryv1.Cursor{}
	if err := tx.QueryRowContext(ctx, readState).Scan(&stock, &stored.Height, &stored.Position,
		&stored.Mark); err != nil {
		return err
	}
	decisions, next = client.Unapplied(decisions, next, stored)

	insert, err := tx.PrepareContext(ctx, `INSERT INTO shipped VALUES (?, ?, ?, ?, ?)`)
	if err != nil {
		return err
	}
	for _, d := range decisions {
		if o := shipped(d); o.Pallets > 0 {
			if _, err := insert.ExecContext(ctx, d.Pair.From, d.Pair.Lane, d.Index, o.Shipment, o.Pallets); err != nil {
				return err
			}
			stock -= o.Pallets
		}
	}
	if _, err := tx.ExecContext(ctx, `UPDATE state SET stock = ?, height = ?, position = ?`, stock, next.Height,
		next.Position); err != nil {
		return err
	}
	if _, err := tx.ExecContext(ctx, `UPDATE history SET mark = ?`, next.Mark); err != nil {
		return err
	}
	return tx.Commit()
}
