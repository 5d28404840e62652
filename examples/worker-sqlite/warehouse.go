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

type pair struct {
	from string
	lane uint32
}

// warehouse promises pallets when it votes, and ships them when the verdict is final.
type warehouse struct {
	db *sql.DB
	// free is the stock that is neither shipped nor reserved.
	free int64
	// reserved holds the pallets of accepted orders, by pair and index. It need not survive a crash,
	// because undecided calls are offered again.
	reserved map[pair]map[uint64]int64
}

const schema = `
CREATE TABLE IF NOT EXISTS state (id INTEGER PRIMARY KEY, stock INTEGER NOT NULL, height INTEGER NOT NULL, position INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS shipped (caller TEXT NOT NULL, lane INTEGER NOT NULL, call INTEGER NOT NULL, shipment TEXT NOT NULL, pallets INTEGER NOT NULL);`

func openDatabase(path string) (*sql.DB, error) {
	return sql.Open("sqlite", "file:"+url.PathEscape(path)+"?_pragma=busy_timeout(10000)&_pragma=journal_mode(wal)")
}

func openWarehouse(ctx context.Context, path string, stock int64) (*warehouse, *ferryv1.Cursor, error) {
	db, err := openDatabase(path)
	if err != nil {
		return nil, nil, err
	}
	w, cursor := &warehouse{db: db, reserved: map[pair]map[uint64]int64{}}, &ferryv1.Cursor{}
	if _, err = db.ExecContext(ctx, schema); err == nil {
		_, err = db.ExecContext(ctx, `INSERT OR IGNORE INTO state VALUES (1, ?, 0, 0)`, stock)
	}
	if err == nil {
		err = db.QueryRowContext(ctx, `SELECT stock, height, position FROM state`).Scan(&w.free, &cursor.Height, &cursor.Position)
	}
	if err != nil {
		db.Close()
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, cursor, nil
}

func (w *warehouse) vote(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
	p := pair{run.Pair.From, run.Pair.Lane}
	if run.Restart {
		for _, pallets := range w.reserved[p] {
			w.free += pallets
		}
		w.reserved[p] = map[uint64]int64{}
	}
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
			w.reserved[p][offer.Index] = o.Pallets
			votes[i] = client.Vote{Result: fmt.Appendf(nil, `{"released": %d}`, o.Pallets)}
		}
	}
	return votes, nil
}

// commit stores the effects and the cursor in one transaction, so a crash keeps both or neither.
func (w *warehouse) commit(ctx context.Context, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
	tx, err := w.db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // It does nothing after Commit.
	insert, err := tx.PrepareContext(ctx, `INSERT INTO shipped VALUES (?, ?, ?, ?, ?)`)
	if err != nil {
		return err
	}
	var shipped int64
	for _, d := range decisions {
		reserved := w.reserved[pair{d.Pair.From, d.Pair.Lane}]
		w.free += reserved[d.Index]
		delete(reserved, d.Index)
		if d.Verdict != ferryv1.Verdict_VERDICT_EXECUTED {
			continue
		}
		var o order
		if err := json.Unmarshal(d.Payload, &o); err != nil {
			return err
		}
		if _, err := insert.ExecContext(ctx, d.Pair.From, d.Pair.Lane, d.Index, o.Shipment, o.Pallets); err != nil {
			return err
		}
		shipped += o.Pallets
	}
	w.free -= shipped
	if _, err := tx.ExecContext(ctx, `UPDATE state SET stock = stock - ?, height = ?, position = ?`, shipped, next.Height, next.Position); err != nil {
		return err
	}
	return tx.Commit()
}
