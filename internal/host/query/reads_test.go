package query

import (
	"crypto/ed25519"
	"log/slog"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
)

// A laggardState takes its time over a contract's key.
type laggardState struct {
	kv.Memory
	delay time.Duration
}

func (s laggardState) Get(key []byte) []byte {
	if strings.HasSuffix(string(key), "balance") {
		time.Sleep(s.delay)
	}
	return s.Memory.Get(key)
}

// queryWithReads returns the error of a Query that makes so many reads, each of which takes delay.
func queryWithReads(t *testing.T, reads int, delay time.Duration) error {
	books := contract.Contract{Query: func(state contract.Reader, _ []byte) ([]byte, error) {
		for range reads {
			state.Get("balance")
		}
		return nil, nil
	}}
	b := broker.New(broker.Config{
		Network: "harbour", Ledger: "bank", Verifier: attest.NewVerifiers(),
		Contracts: map[string]contract.Contract{"books": books},
	})
	state, key := laggardState{kv.Memory{}, delay}, identity.Public(identity.NewKey())
	if err := b.Genesis(state.Memory, registry.Genesis{
		Admin: registry.Key(key), Root: quorum.Root([]ed25519.PublicKey{key[:]}),
		Versions: registry.Versions{Rules: broker.NewestRules},
		Services: []registry.Service{{Name: "books", Contract: "books"}},
	}); err != nil {
		t.Fatal(err)
	}
	q := New(b, "", "", slog.New(slog.DiscardHandler))
	_, err := q.Answer(t.Context(), state, b.View(state).Registry(), "books", nil)
	return err
}

func TestAReadThatIsHeldUpIsNotBlamedOnTheQueryHandler(t *testing.T) {
	t.Parallel()
	if err := queryWithReads(t, 1, 2*queryLooks*lookEvery); err != nil {
		t.Error(err)
	}
}

func TestManySlowReadsAreNotBlamedOnTheQueryHandler(t *testing.T) {
	t.Parallel()
	if err := queryWithReads(t, 3*queryLooks, lookEvery/2); err != nil {
		t.Error(err)
	}
}

func TestReadsOfAMillisecondAreNotBlamedOnTheQueryHandler(t *testing.T) {
	t.Parallel()
	// On a starved machine the reads may outlast a gateway's wait, and the state is then blamed.
	if err := queryWithReads(t, 1500, time.Millisecond); err != nil && !strings.Contains(err.Error(), "node's state") {
		t.Error(err)
	}
}

func TestAQueryThatReadsOnAndOnIsRefusedHoweverSlowItsReads(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{time.Millisecond, 150 * time.Millisecond} {
		if err := queryWithReads(t, 1_000_000, delay); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("with reads of %v, the answer is %v", delay, err)
		}
	}
}
