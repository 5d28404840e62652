package broker

import tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"

// Unanswered lists the pairs whose first call with no receipt has waited for at least so long. It reads on from a
// position as OpenPairs does.
func (v *View) Unanswered(after uint64, nowMs, leastMs int64) (open []*tallyv1.Unanswered, next uint64) {
	last := v.memory().pairs
	if last-after > maxPairsRead {
		last, next = after+maxPairsRead, after+maxPairsRead
	}
	for number := after + 1; number <= last; number++ {
		id := v.reader.Get(v.keys.numbered(tagPairNumber, nil, number))
		if _, peer, _ := readPairID(id); v.routesWith(peer).unanswered() == 0 {
			continue
		}
		p := v.pairByID(id)
		if p.outbound == p.received {
			continue
		}
		if waitedMs := nowMs - decodeCall(v.storedCall(p, p.received+1)).savedMs; waitedMs >= leastMs {
			open = append(open, &tallyv1.Unanswered{
				Peer: p.routes.peer.Name, From: p.name.From, To: p.name.To, Lane: uint32(p.name.Lane),
				Index: p.received + 1, Calls: p.outbound - p.received, WaitedMs: waitedMs,
			})
		}
	}
	return open, next
}
