package main

import (
	"context"
	"database/sql"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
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
	const busyTimeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), busyTimeout)
	defer cancel()
	_, _, wrong := openWarehouse(ctx, path, 1)
	if ctx.Err() != nil {
		wrong = nil
	} else if wrong == nil || !strings.Contains(wrong.Error(), "database is locked") {
		t.Fatalf("the copy did not meet the lock: %v", wrong)
	}
	openbug.Shows(t, "Two copies of the SQLite example may not start together", wrong)
}
