package main

import (
	"context"
	"database/sql"
	"path/filepath"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func TestACopyWaitsForAnotherThatIsCreatingTheDatabase(t *testing.T) {
	path := filepath.Join(t.TempDir(), "warehouse.db")
	other, err := sql.Open("sqlite", path)
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	// A copy holds this lock while it switches a new database to write-ahead logging.
	if _, err := other.ExecContext(t.Context(), "BEGIN IMMEDIATE"); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, _, err := openWarehouse(ctx, path, 1); ctx.Err() == nil {
		t.Fatalf("the copy did not wait: %v", err)
	}
	if _, err := other.ExecContext(t.Context(), "COMMIT"); err != nil {
		t.Fatal(err)
	}
	w, _, err := openWarehouse(t.Context(), path, 1)
	if err != nil {
		t.Fatal(err)
	}
	w.db.Close()
}

func TestAnOrderWhoseShipmentADecoderWouldRenameIsRefused(t *testing.T) {
	w, _, err := openWarehouse(t.Context(), filepath.Join(t.TempDir(), "warehouse.db"), 2)
	if err != nil {
		t.Fatal(err)
	}
	defer w.db.Close()
	votes, err := w.vote(t.Context(), &ferryv1.Run{Pair: new(ferryv1.Pair), Offers: []*ferryv1.Offer{
		{Index: 1, Payload: []byte(`{"shipment": "M\udcfchle", "pallets": 1}`)},
		{Index: 2, Payload: []byte(`{"shipment": "M\u00fchle", "pallets": 1}`)},
	}})
	if err != nil || !votes[0].Refuse || votes[1].Refuse {
		t.Errorf("got %v and %v", votes, err)
	}
}
