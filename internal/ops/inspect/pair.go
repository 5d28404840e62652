package inspect

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// What can hold the head of a pair.
const (
	HoldNotReady = "not ready"
	HoldWorker   = "worker"
	HoldUnacked  = "unacked"
	HoldHandler  = "handler"
	HoldDocument = "document"
)

// PairEnd is a pair as one of its ledgers sees it, with the counters of R1.
type PairEnd struct {
	Pair Pair `json:"pair"`
	// AtSource says which end this is. Outbound and Callback are the source's, Inbound and Round the destination's.
	AtSource bool   `json:"at_source"`
	Outbound uint64 `json:"outbound"`
	Callback uint64 `json:"callback"`
	Inbound  uint64 `json:"inbound"`
	Rollback uint64 `json:"rollback"`
	// Received is the last receipt, or call, that arrived.
	Received uint64 `json:"received"`
	Unsealed uint64 `json:"unsealed"`
	Round    uint64 `json:"round"`
	Window   Window `json:"window"`
	// Withheld counts the last of a source's calls that it keeps back from a suspended or frozen peer.
	Withheld uint64 `json:"withheld,omitempty"`
	// Hold is empty, or one of the Hold constants. HeldMS is in the ledger's own block time.
	Hold       string `json:"hold,omitempty"`
	HeldMS     int64  `json:"held_ms,omitempty"`
	HoldDetail string `json:"hold_detail,omitempty"`
	// HeldIndex is set if what is held is the outcome of a call that was pending.
	HeldIndex uint64 `json:"held_index,omitempty"`
}

func pairEndOf(s *ferryv1.PairStatus, blockTime time.Time) *PairEnd {
	end := &PairEnd{
		Pair: pairOf(s.Pair), AtSource: s.Source, Outbound: s.Outbound, Callback: s.Callback, Inbound: s.Inbound,
		Rollback: s.Rollback,
		Received: s.Received, Unsealed: s.Unsealed, Round: s.Round, Window: windowOf(s.Window), Hold: words(s.Hold),
		HoldDetail: s.HoldDetail, HeldIndex: s.HeldIndex, Withheld: s.Withheld,
	}
	if end.Hold != "" && s.HeldSinceUnixMs != 0 {
		end.HeldMS = max(0, blockTime.UnixMilli()-s.HeldSinceUnixMs)
	}
	return end
}

// Head is the index that this end deals with next.
func (e *PairEnd) Head() uint64 {
	if e.AtSource {
		return cmp.Or(e.HeldIndex, e.Callback+1)
	}
	return e.Inbound + 1
}

// documentPatience is how long a large document may take before that is worth a look, if no gateway reports a trouble.
const documentPatience = time.Minute

// awaitsSoundDocument reports whether the head waits for one that seems to be on its way.
func (e *PairEnd) awaitsSoundDocument() bool {
	return e.Hold == HoldDocument && !strings.Contains(e.HoldDetail, ":") && e.HeldFor() < documentPatience
}

// HeldFor is how long the head has been held.
func (e *PairEnd) HeldFor() time.Duration { return time.Duration(e.HeldMS) * time.Millisecond }

// PairStatus is both ends of a pair. An end is nil if its ledger was not read.
type PairStatus struct {
	Pair        Pair     `json:"pair"`
	Source      *PairEnd `json:"source"`
	Destination *PairEnd `json:"destination"`
	// Ledgers are the pair's two.
	Ledgers []Ledger `json:"ledgers"`
}

// Pair reads a pair's counters on those of its ledgers that the snapshot has read.
func (in *Inspector) Pair(ctx context.Context, pair Pair, s *Snapshot) (status *PairStatus, err error) {
	status = &PairStatus{Pair: pair, Ledgers: s.Ledgers}
	status.Source, err = in.pairEnd(ctx, pair, s.Ledger(pair.Source()))
	if err != nil {
		return nil, err
	}
	status.Destination, err = in.pairEnd(ctx, pair, s.Ledger(pair.Destination()))
	return status, err
}

func (in *Inspector) pairEnd(ctx context.Context, pair Pair, l *Ledger) (end *PairEnd, err error) {
	if l == nil || !l.Read() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
	defer cancel()
	response, err := in.admins[l.Name].Pairs(ctx,
		&ledgerv1.PairsRequest{Pairs: []*ferryv1.Pair{{From: pair.From, To: pair.To, Lane: uint32(pair.Lane)}}})
	if err != nil {
		return nil, err
	}
	if len(response.Pairs) != 1 {
		return nil, fmt.Errorf("ledger %s answered for %d pairs, not one", l.Name, len(response.Pairs))
	}
	return pairEndOf(response.Pairs[0], l.Time), nil
}

// Readable returns an error if the snapshot has the state of none of its ledgers.
func (s *Snapshot) Readable() error {
	err := fmt.Errorf("there is %w here for these ledgers", ErrNoAdminKey)
	for _, l := range s.Ledgers {
		if l.Read() {
			return nil
		} else if l.Own {
			err = fmt.Errorf("ledger %s is unreachable: %q", l.Name, l.Unreachable)
		}
	}
	return err
}
