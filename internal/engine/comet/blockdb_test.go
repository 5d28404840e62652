package comet

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/types"
	"github.com/prometheus/procfs"
)

func TestBlockDB(t *testing.T) {
	dir := t.TempDir()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	db, err := openBlockDB(dir, slog.Default())
	check(err)
	batch := db.NewBatch()
	for _, key := range []string{"a1", "e1", "e2", "e3", "e4", "f1"} {
		check(batch.Set([]byte(key), []byte("value of "+key)))
	}
	check(errors.Join(batch.Delete([]byte("e2")), batch.WriteSync(), batch.Close(), db.DeleteSync([]byte("e4")), db.Close()))
	if value, err := db.Get([]byte("a1")); value != nil || err != nil {
		t.Errorf("a late reader got %q, %v", value, err)
	}
	if db.Set([]byte("a2"), []byte{1}) == nil {
		t.Error("a late write seemed to succeed")
	}

	db, err = openBlockDB(dir, slog.Default())
	check(err)
	defer db.Close()
	cursor, err := dbm.IteratePrefix(db, []byte("e"))
	check(err)
	defer cursor.Close()
	var values []string
	for ; cursor.Valid(); cursor.Next() {
		values = append(values, string(cursor.Value()))
	}
	if !slices.Equal(values, []string{"value of e1", "value of e3"}) {
		t.Errorf("the scan found %q", values)
	}
}

// BenchmarkBlockDB saves ten blocks of 5 MiB a second, with the keys and syncs that CometBFT uses.
func BenchmarkBlockDB(b *testing.B) {
	const parts = 80
	db, err := openBlockDB(b.TempDir(), slog.Default())
	if err != nil {
		b.Fatal(err)
	}
	defer db.Close()
	self, err := procfs.Self()
	if err != nil {
		b.Skip(err)
	}
	used := func() (cpuSeconds, written float64) {
		stat, _ := self.Stat()
		io, _ := self.IO()
		return stat.CPUTime(), float64(io.WChar)
	}
	part := make([]byte, types.BlockPartSizeBytes)
	_, _ = rand.Read(part)
	cpuBefore, writtenBefore := used()
	var saves []time.Duration
	for height := 1; b.Loop(); height++ {
		start := time.Now()
		for i := range parts {
			err = errors.Join(err, db.Set(fmt.Appendf(nil, "bP:%d:%d", height, i), part))
		}
		batch := db.NewBatch()
		for _, prefix := range []string{"bH:", "bC:", "bSC:", "bBH:", "svalidatorsKey:"} {
			err = errors.Join(err, batch.Set(fmt.Append(nil, prefix, height), part[:500]))
		}
		if err := errors.Join(err, batch.Set([]byte("sstateKey"), part[:900]), batch.WriteSync(), batch.Close()); err != nil {
			b.Fatal(err)
		}
		saves = append(saves, time.Since(start))
		time.Sleep(100 * time.Millisecond)
	}
	cpu, written := used()
	slices.Sort(saves)
	b.ReportMetric(saves[len(saves)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(saves[len(saves)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric((cpu-cpuBefore)*1000/float64(len(saves)), "cpu-ms/block")
	b.ReportMetric((written-writtenBefore)/float64(len(saves)*parts*len(part)), "writes/byte")
}
