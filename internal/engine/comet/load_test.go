package comet_test

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

var falls = flag.Int("falls", 2, "how often TestANodeCopiesTheStateWhileClientsUseIt leaves a node behind")

// Promises 1 and 2: a running node drops its state and takes another, with requests and peers' transactions in flight.
func TestANodeCopiesTheStateWhileClientsUseIt(t *testing.T) {
	s := newSwitchboard(t, 4, func(_ int, cfg *comet.Config) { cfg.Interval = 20 * time.Millisecond })
	s.settle()
	ctx, stop := context.WithCancel(s.ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	var keys sync.Map // by index
	for worker := range 8 {
		client := s.gateway(worker % 4)
		clients.Go(func() {
			for sent := 0; ctx.Err() == nil; sent++ {
				call := txn.Op{
					Kind: txn.Send, Service: "pay", Key: fmt.Sprint("load-", worker, "-", sent),
					Peer: contract.Address{Ledger: "port", Service: "pay"},
				}
				height, results, err := client.Transact(ctx, call)
				if err != nil || results[0].Code != event.Saved {
					continue
				}
				if other, taken := keys.LoadOrStore(results[0].Index, call.Key); taken {
					t.Errorf("%s and %s both have index %d", other, call.Key, results[0].Index)
				}
				found, err := client.Lookup(ctx,
					&ledgerv1.LookupRequest{Calls: []*ledgerv1.CallRef{{Service: "pay", Key: call.Key}}})
				if err == nil && found.GetCalls()[0].GetIndex() != results[0].Index {
					t.Errorf("%s was saved in block %d, and is then %v", call.Key, height, found)
				}
			}
		})
	}
	const copying = "too far behind to follow"
	for fall := range *falls {
		behind, copies := fall%4, strings.Count(s.log.String(), copying)
		s.drop(func(p *comet.Packet) bool {
			return p.Lane == 0 && p.Kind() != "ping" && (p.To == behind || p.From == behind)
		})
		s.awaitBlocks((behind+1)%4, 24)
		s.heal()
		s.until("the node copies the state", func() bool { return strings.Count(s.log.String(), copying) > copies })
		s.until("it is level", func() bool { return s.firstAnswer((behind+1)%4) <= s.firstAnswer(behind) })
	}
}
