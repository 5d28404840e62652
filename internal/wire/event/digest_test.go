package event_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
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

// A reader believes whatever has the attested digest, so no byte but those of a sentence may change without it.
func TestNoChangeThatKeepsTheDigestChangesMoreThanASentence(t *testing.T) {
	place := event.Place{Peer: "bank", Pair: route.Pair{From: "desk", To: "echo", Lane: 1}, Index: 7}
	batch := event.BatchResult{Sequence: 2, Results: []event.Result{
		{Code: event.Saved, Place: event.Place{Index: 7}},
		{Code: event.Conflict, Place: place, SavedHeight: 3, Detail: "taken"},
		{Code: event.Full, RetryAfter: time.Second, Detail: "full"},
		{Code: event.Declined, Detail: "no funds"},
	}}
	outcome := event.Outcome{Place: place, Key: "key", Timed: true, Parent: []byte("parent"), Result: []byte("result")}
	block := event.Block{
		Results: batch.AppendTo(nil), Outcomes: outcome.AppendTo(nil), Seed: []byte("seed"),
		Verdicts: (&event.Verdict{Place: place, Payload: []byte("payload")}).AppendTo(nil),
		Offers:   (&event.Offer{Place: place, Last: 9, Round: 1}).AppendTo(nil),
		Logs:     (&event.Log{Service: "desk", Data: []byte("log")}).AppendTo(nil),
		Notices:  (&event.Notice{Kind: event.Frozen, Peer: "bank", Text: "forked"}).AppendTo(nil),
	}
	backlog := event.Notice{Kind: event.Backlog, Peer: "bank", Queue: event.Queue{Callee: "echo", Open: 9, Waiting: 5}}
	block.Notices = backlog.AppendTo(block.Notices)
	digest := block.Digest()
	for name, c := range map[string]struct {
		section   []byte
		sentences []string
	}{
		"results": {block.Results, []string{"taken", "full"}}, "notices": {block.Notices, []string{"forked"}},
		"outcomes": {section: block.Outcomes}, "verdicts": {section: block.Verdicts}, "offers": {section: block.Offers},
		"logs": {section: block.Logs}, "seed": {section: block.Seed},
	} {
		bare := string(c.section)
		for _, sentence := range c.sentences {
			bare = strings.Replace(bare, sentence, strings.Repeat("?", len(sentence)), 1)
		}
		for at, was := range bytes.Clone(c.section) {
			for change := 1; change < 256; change++ {
				c.section[at] = was ^ byte(change)
				if inSentence := bare[at] != was; block.Digest() == digest && !inSentence {
					t.Fatalf("byte %d of the %s may be %#x", at, name, c.section[at])
				}
			}
			c.section[at] = was
		}
	}
}
