package directory_test

import (
	"strings"
	"testing"
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/wire/member"
)

// keptOf asks a ledger whose nodes each answer with a record of 3 MiB, and returns the answers that take memory.
func keptOf(t *testing.T, nodes int, numberOf func(node int) uint64) (kept map[*memberv1.ExchangeResponse]int) {
	var records []*member.Record
	for node := range nodes {
		records = append(records, &member.Record{Name: strings.Repeat("x", 3<<20), Number: numberOf(node)})
	}
	ledger, deadline := directory.Ledger{Nodes: serve(t, records...)}, time.Now().Add(time.Minute)
	answers, err := directory.Exchange(t.Context(), ledger, nil, new(memberv1.ExchangeRequest))
	for err != nil && time.Now().Before(deadline) { // A busy machine may outlast the patience.
		answers, err = directory.Exchange(t.Context(), ledger, nil, new(memberv1.ExchangeRequest))
	}
	kept = map[*memberv1.ExchangeResponse]int{}
	answers.Agree(func(answer *memberv1.ExchangeResponse) bool {
		kept[answer]++
		return true
	})
	return kept
}

func TestR20AnotherLedgersAnswersTakeBoundedMemory(t *testing.T) {
	if kept := keptOf(t, 16, func(node int) uint64 { return uint64(node) }); len(kept) == 0 || len(kept) > 10 {
		t.Errorf("%d different answers of 3 MiB were kept", len(kept))
	}
}

func TestR20ALargeAnswerOnWhichNodesAgreeIsKeptOnce(t *testing.T) {
	kept := keptOf(t, 16, func(int) uint64 { return 1 })
	for _, votes := range kept {
		if len(kept) == 1 && votes > 16/3 {
			return
		}
	}
	t.Errorf("%d answers were kept, or too few nodes were heard", len(kept))
}
