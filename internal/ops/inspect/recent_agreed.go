package inspect

import (
	"slices"

	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	"tidewater.example/ferry/internal/network/light"
)

// noteRecent takes each figure that enough of the nodes which keep up have counted. The others may have restarted.
func (r *reading) noteRecent(answers []probed, seats light.Set) {
	tallies := witnessesOf(answers, seats, func(answer probed) *tallyv1.RecentResponse {
		// A ledger that has rested may have made a block or two since the node answered.
		if answer.said.GetHeight()+2 < r.routes.GetHeight() &&
			answer.said.GetTimeUnixMs() < r.routes.GetTimeUnixMs()-usualTargetMS {
			return nil
		}
		return answer.recent
	})
	type tally = tallyv1.RecentResponse
	r.CoveredMS = reached(tallies, (*tally).GetCoveredMs)
	r.recent = &tally{
		BoundsMs:   reachedEach(tallies, (*tally).GetBoundsMs),
		Routes:     agreedEntries(tallies, (*tally).GetRoutes, routeKeyOf, agreedRoute),
		Flows:      agreedEntries(tallies, (*tally).GetFlows, flowKeyOf, agreedFlow),
		Unanswered: agreedEntries(tallies, (*tally).GetUnanswered, pairKeyOf, agreedUnanswered),
		LongRoutes: agreedEntries(tallies, (*tally).GetLongRoutes, (*tallyv1.LongRoute).GetPeer, agreedLong),
	}
}

type flowKey struct {
	peer, callee string
	incoming     bool
}

func routeKeyOf(r *tallyv1.Route) flowKey { return flowKey{peer: r.Peer, incoming: r.Incoming} }

func flowKeyOf(f *tallyv1.Flow) flowKey { return flowKey{f.Peer, f.Callee, f.Incoming} }

type pairKey struct {
	peer, from, to string
	lane           uint32
}

func pairKeyOf(u *tallyv1.Unanswered) pairKey { return pairKey{u.Peer, u.From, u.To, u.Lane} }

func agreedCounts(w witnesses[*tallyv1.Counts]) *tallyv1.Counts {
	type counts = tallyv1.Counts
	return &counts{
		Reasons: reachedEach(w, (*counts).GetReasons), Times: reachedEach(w, (*counts).GetTimes),
		Split: reached(w, (*counts).GetSplit), LongestMs: reached(w, (*counts).GetLongestMs),
		ThereMs: reached(w, (*counts).GetThereMs), BackMs: reached(w, (*counts).GetBackMs),
	}
}

func agreedRoute(key flowKey, w witnesses[*tallyv1.Route]) *tallyv1.Route {
	type route = tallyv1.Route
	return &route{
		Peer: key.peer, Incoming: key.incoming, Hour: agreedCounts(narrowed(w, (*route).GetHour)),
		Calls: reachedEach(w, (*route).GetCalls), RolledBack: reachedEach(w, (*route).GetRolledBack),
		LongestMs: reachedEach(w, (*route).GetLongestMs),
	}
}

func agreedFlow(key flowKey, w witnesses[*tallyv1.Flow]) *tallyv1.Flow {
	type flow = tallyv1.Flow
	// Under a stream of calls each node may have seen another last one, so its text need not be agreed.
	reason, _ := commonest(w, (*flow).GetReason)
	text, _ := commonest(w, func(f *flow) string {
		if f.GetReason() != reason {
			return ""
		}
		return string(f.GetText())
	})
	return &flow{
		Peer: key.peer, Incoming: key.incoming, Callee: key.callee, Reason: reason, Text: []byte(text),
		Minute: agreedCounts(narrowed(w, (*flow).GetMinute)),
		Streak: reached(w, (*flow).GetStreak), Unvoted: reached(w, (*flow).GetUnvoted),
		AgoMs: reached(present(w), (*flow).GetAgoMs),
		LongestMs: reachedEach(w, func(f *flow) []int64 {
			longest := slices.Sorted(slices.Values(f.GetLongestMs()))
			slices.Reverse(longest) // The nodes' lists may begin at different times.
			return longest
		}),
	}
}

func agreedUnanswered(key pairKey, w witnesses[*tallyv1.Unanswered]) *tallyv1.Unanswered {
	type open = tallyv1.Unanswered
	return &open{
		Peer: key.peer, From: key.from, To: key.to, Lane: key.lane, Index: reached(w, (*open).GetIndex),
		Calls: reached(w, (*open).GetCalls), WaitedMs: reached(w, (*open).GetWaitedMs),
	}
}

func agreedLong(peer string, w witnesses[*tallyv1.LongRoute]) *tallyv1.LongRoute {
	type long = tallyv1.LongRoute
	_, cancelling := commonest(w, (*long).GetCancelling)
	return &long{
		Peer: peer, InOrder: reached(w, (*long).GetInOrder), Cancelling: cancelling >= w.enough,
		Overdue:  agreedEntries(w, (*long).GetOverdue, pairKeyOf, agreedUnanswered),
		UnreadMs: reached(w, (*long).GetUnreadMs),
	}
}
