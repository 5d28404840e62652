package broker

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/registry"
)

// A call that a handler has insisted on is withheld if its peer is suspended or frozen. So is each later call of its
// pair, until those have left. It is on the waitlist, and has its long place already, like any call there. So once the
// peer is back it waits for no pending call, and no leg of a deal waits for a place while another holds one (L1).

// withholds reports whether the route's withheld calls must stay so.
func (r *peerRoutes) withholds() bool { return r.peer.Suspended || r.frozen != "" }

// recall rolls back the first of a pair's withheld calls to a peer that is gone, once the settlement has ended all
// before it. It was never sent, and may have been saved after the settlement was signed (R29).
func (b *Block) recall(p *pair) bool {
	if p.received+p.withheld < p.outbound {
		return false
	}
	p.withheld--
	b.agree(p, p.received+1, &registry.Agreed{Reason: contract.Cancelled})
	return true
}
