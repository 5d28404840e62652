package brokertest

import (
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/host/recall"
)

// Lookup returns the whole status of a key, from the state and the history, as a node does.
func (l *Ledger) Lookup(service, key string) *ferryv1.CallStatus {
	l.t.Helper()
	history := func(height uint64) (*ledgerv1.Block, error) {
		block := &l.Blocks[height-1]
		return &ledgerv1.Block{
			Height: height, TimeUnixMs: block.TimeMs, Outcomes: block.Events.Outcomes, Notices: block.Events.Notices,
		}, nil
	}
	fromTheStart := func(int64) (uint64, error) { return 1, nil }
	status, err := recall.New(l.Name, fromTheStart).Complete(history, uint64(len(l.Blocks)), service,
		l.View().LookupKey(service, key))
	if err != nil {
		l.t.Fatal(err)
	}
	return status
}
