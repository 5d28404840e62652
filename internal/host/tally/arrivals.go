package tally

import (
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
)

// These bound the pairs whose waits are timed, and the arrivals that are told apart on each.
const mostPairs, mostArrivals = 1 << 17, 64

// arrivals says when the calls that wait for workers came, oldest first. Its keys have no index.
type arrivals map[event.Place]*[]arrival

type arrival struct {
	last   uint64
	timeMs int64
}

// note takes a block's offers, which come after its verdicts.
func (all arrivals) note(block *ledgerv1.Block) {
	for offer, err := range event.Offers(block.GetOffers()) {
		if err != nil || offer.IsSign() {
			continue
		}
		pair, came := offer.Place, arrival{offer.Last, block.GetTimeUnixMs()}
		pair.Index = 0
		switch waiting := all[pair]; {
		case waiting == nil && len(all) < mostPairs:
			pair.Peer, pair.Pair.From = strings.Clone(pair.Peer), strings.Clone(pair.Pair.From)
			pair.Pair.To = strings.Clone(pair.Pair.To)
			all[pair] = &[]arrival{came}
		case waiting == nil || (*waiting)[len(*waiting)-1].last >= offer.Last:
		case len(*waiting) == mostArrivals:
			*waiting = append(thinned(*waiting), came)
		default:
			*waiting = append(*waiting, came)
		}
	}
}

// thinned joins the arrivals two by two, each with the time of the earlier.
func thinned(waiting []arrival) []arrival {
	for i := range len(waiting) / 2 {
		waiting[i] = arrival{waiting[2*i+1].last, waiting[2*i].timeMs}
	}
	return waiting[:len(waiting)/2]
}

// take returns when a call came that has now been decided, if it waited for a worker.
func (all arrivals) take(call *event.Place) (timeMs int64, known bool) {
	pair := *call
	pair.Index = 0
	waiting := all[pair]
	if waiting == nil {
		return 0, false
	}
	for len(*waiting) > 0 && (*waiting)[0].last < call.Index {
		*waiting = (*waiting)[1:]
	}
	if known = len(*waiting) > 0; known {
		timeMs = (*waiting)[0].timeMs
	}
	if !known || len(*waiting) == 1 && (*waiting)[0].last == call.Index {
		delete(all, pair)
	}
	return timeMs, known
}
