package comet_test

import (
	"slices"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// The burst is of the largest calls, and would fit one block. A ledger that has yet to time a heavy one takes 8 MB.
func TestABurstGoesInSeveralBlocksAndInOrder_R9(t *testing.T) {
	const calls, firstRoom = 96, 8_000_000
	c := newCluster(t, 1, func(_ int, cfg *comet.Config) {
		cfg.Interval, cfg.BlockBytes = 200*time.Millisecond, 64<<20
	})
	key, target := c.key(c.gatewayKey()), txn.Target{Network: c.network.Name, Ledger: c.ledger.Name}
	session := txn.Session{Signer: identity.Public(key)}
	var batches [][]byte
	for sequence := range uint64(calls) {
		batch := txn.Batch{Session: session, Sequence: sequence + 1, Ops: []txn.Op{c.nextCall()}}
		batch.Ops[0].Body = make([]byte, limit.PayloadBytes)
		batches = append(batches, batch.Sign(target, key))
	}
	client, from := c.gateway(0), c.firstAnswer(0)+1
	c.blocks(0, from, from)
	for few := range slices.Chunk(batches, 8) {
		_, err := client.Submit(c.ctx, &ledgerv1.SubmitRequest{Transactions: few})
		c.check(err)
	}
	var response *ledgerv1.SubmitResponse
	c.until("blocks have the burst", func() bool {
		response, _ = client.Submit(c.ctx, &ledgerv1.SubmitRequest{Session: session.Append(nil)})
		return response.GetWaitingSequence() == calls+1
	})
	if response.GetRoom() == 0 {
		t.Error("a gateway is told of no room")
	}
	// The next call's index shows that all of them were saved.
	for _, block := range c.blocks(0, from, c.save(0)) {
		if size := block.GetTransactionBytes(); size > firstRoom+limit.PayloadBytes {
			t.Fatalf("the burst's first block has %d bytes", size)
		} else if size > 0 {
			break
		}
	}
}
