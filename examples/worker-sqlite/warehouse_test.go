package main

import (
	"context"
	"database/sql"
	"path/filepath"
	"testing"
	"time"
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
