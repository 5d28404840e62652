package relay

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	musterv1 "tidewater.example/ferry/api/ferry/muster/v1"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/transport/wake"
)

// surveyEvery is the mean time between surveys of a ledger, by all its team at all its nodes.
const surveyEvery = 400 * time.Millisecond

// surveyInstead is for a node of the last release, which summons nobody. The relay looks for itself, and checks a
// sample of the routes that have moved. It returns when a survey fails, as one does when the node is upgraded.
func (p *post) surveyInstead(node ledgerv1connect.LedgerServiceClient, tell func(word)) {
	checked := map[string]uint64{}
	for {
		ctx, cancel := context.WithTimeout(p.ctx, greetingTimeout)
		response, err := node.Survey(ctx, &ledgerv1.SurveyRequest{Brief: true})
		cancel()
		moved, malformed := readBrief(response.GetBrief())
		if err != nil || malformed != nil {
			return
		}
		maps.DeleteFunc(moved, func(peer string, e routeEnds) bool { return e.head == checked[peer] })
		summons := new(musterv1.AttendResponse)
		if peers := slices.Collect(maps.Keys(moved)); len(peers) > 0 {
			// The newest segment shows best whether anyone carries. The other pick comes to every route in the end.
			newest := slices.MinFunc(peers,
				func(a, b string) int { return cmp.Compare(moved[a].ageMs, moved[b].ageMs) })
			summons.Overdue = slices.Compact([]string{newest, peers[rand.IntN(len(peers))]})
			summons.Peer, summons.Segment = newest, moved[newest].head
		}
		for _, peer := range summons.Overdue {
			checked[peer] = moved[peer].head
		}
		if len(moved) == 0 {
			clear(checked) // A check may have found a ledger out of reach.
		}
		tell(word{AttendResponse: summons, surveyed: true})
		surveyors := min(p.relay.view.Load().roster.Len(), rank.Team) * len(p.nodes)
		period := max(time.Duration(surveyors)*surveyEvery, time.Second)
		if !wake.Sleep(p.ctx, period/2+rand.N(period)) {
			return
		}
	}
}
