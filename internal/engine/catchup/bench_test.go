package catchup

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/kv"
)

// BenchmarkEmptyNode catches up with a ledger of one call an operation, on real disks. A call leaves a
// permanent key in the state, and 100 bytes in the history. Give it -benchtime 10000000x.
func BenchmarkEmptyNode(b *testing.B) {
	const perBlock = 20_000
	c := newChain()
	c.load = func(state kv.Store, record *ledgerv1.Block) {
		random := rand.NewChaCha8([32]byte(binary.BigEndian.AppendUint64(make([]byte, 24), record.GetHeight())))
		key, value := make([]byte, kv.PermanentKeyBytes), make([]byte, 17)
		for range perBlock {
			_, _ = random.Read(key)
			key[0] = kv.PermanentTag
			state.Set(key, value)
		}
		record.Outcomes = make([]byte, 100*perBlock)
	}
	nodes := newLedger(b, c, 4)
	for _, node := range nodes {
		node.path, node.options, node.config.batchBytes = b.TempDir(), store.Options{}, 0
		node.restart()
		defer func() { node.stop() }()
	}
	nodes[3].stop()
	var making sync.WaitGroup
	for _, node := range nodes[1:3] {
		making.Go(func() { advance(uint64(b.N/perBlock), node) })
	}
	making.Wait()

	b.ResetTimer()
	started := time.Now()
	must(b, nodes[0].Level(b.Context(), uint64(b.N/perBlock)))
	b.ReportMetric(time.Since(started).Seconds(), "state-s")
	started = time.Now()
	must(b, nodes[0].Backfill(b.Context()))
	b.ReportMetric(time.Since(started).Seconds(), "history-s")
}
