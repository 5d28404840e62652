package ledgertest

import (
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/route"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestMemoryConforms(t *testing.T) {
	Run(t, func(t *testing.T, spec Spec) Ledger {
		memory := NewMemory(t, spec)
		memory.Execute() // so that one block is always waiting for finality
		var turn sync.Mutex
		var blocks sync.WaitGroup
		t.Cleanup(blocks.Wait)
		blocks.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
				turn.Lock()
				memory.Step()
				turn.Unlock()
			}
		})
		return Ledger{
			Nodes: []ledger.Node{memory.Node},
			NextRoot: func() route.TrustRoot {
				turn.Lock()
				defer turn.Unlock()
				return memory.NextRoot()
			},
			Restart: func() {
				turn.Lock()
				defer turn.Unlock()
				memory.Stop()
				memory.Start()
			},
		}
	})
}
