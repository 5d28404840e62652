package event_test

import (
	"testing"

	"tidewater.example/ferry/internal/wire/event"
)

// R17
func TestTheDigestCoversWhatContractsSayAndNotTheBrokersWording(t *testing.T) {
	type words struct{ refusal, declined, log, notice, peer string }
	block := func(w words, index uint64) event.Block {
		batch := event.BatchResult{Sequence: 1, Results: []event.Result{
			{Code: event.Declined, Detail: w.declined},
			{Code: event.Saved, Place: event.Place{Index: index}},
			{Code: event.Full, Detail: w.refusal},
		}}
		log, notice := event.Log{Service: "app", Data: []byte(w.log)},
			event.Notice{Kind: event.Frozen, Peer: w.peer, Text: w.notice}
		return event.Block{Results: batch.AppendTo(nil), Logs: log.AppendTo(nil), Notices: notice.AppendTo(nil)}
	}
	plain := block(words{}, 1)
	if block(words{refusal: "reworded", notice: "reworded"}, 1).Digest() != plain.Digest() {
		t.Error("the broker's wording changes the digest")
	}
	damaged := plain
	damaged.Results = append(damaged.Results, 9)
	for name, other := range map[string]event.Block{
		"a Send handler's error": block(words{declined: "no funds"}, 1),
		"a log":                  block(words{log: "paid"}, 1),
		"a notice's peer":        block(words{peer: "port"}, 1),
		"an index":               block(words{}, 2),
		"trailing bytes":         damaged,
	} {
		if other.Digest() == plain.Digest() {
			t.Errorf("the digest does not cover %s", name)
		}
	}
}
