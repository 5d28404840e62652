package relay

import (
	"errors"
	"math"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// A survey is what one node says of its routes, by peer.
type survey map[string]routeEnds

// routeEnds is a ledger's end of both routes with one peer.
type routeEnds struct {
	head, cursor uint64
	// ageMs is how long ago the head was published, and the greatest number if that is not known.
	ageMs uint64
	// open is false if the incoming route is frozen or its mempool is full.
	open bool
}

func readBrief(brief *ledgerv1.Brief) (survey, error) {
	count := len(brief.GetOpen())
	if len(brief.GetHeads()) != count || len(brief.GetCursors()) != count {
		return nil, errors.New("its lists differ in length")
	}
	read, peers := make(survey, count), brief.GetPeers()
	for i := range count {
		var peer string
		peer, peers, _ = strings.Cut(peers, " ")
		ends := routeEnds{brief.Heads[i], brief.Cursors[i], math.MaxUint64, brief.Open[i]}
		if i < len(brief.HeadAgesMs) && brief.HeadAgesMs[i] > 0 {
			ends.ageMs = brief.HeadAgesMs[i]
		}
		read[peer] = ends
	}
	return read, nil
}
