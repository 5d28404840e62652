package broker

import (
	"iter"
	"time"
)

// What waits in outboxes or on waitlists came in earlier blocks, so a block's own size does not bound it. The routes
// therefore share one block's bytes of either (R9). Each may go over its part by one message.
//
// A node keeps a segment in memory until a few seconds after its ack. So they share those bytes in a second, however
// short the blocks. See journal/gray-shares.md.

// drain is what is left of those bytes.
type drain struct{ left, routes, leastPart uint64 }

// drainOf counts the routes that have a use for a part.
func (b *Block) drainOf(routes iter.Seq[*peerRoutes], wants func(*peerRoutes) bool) drain {
	d := drain{left: uint64(b.env.Bytes)}
	if interval := b.env.Interval; interval < time.Second {
		d.left = d.left * uint64(max(1, interval.Milliseconds())) / 1000
	}
	for r := range routes {
		if wants(r) {
			d.routes++
		}
	}
	d.leastPart = max(1, d.part())
	return d
}

// part is that of the next route, which gains from what the earlier ones have left.
func (d *drain) part() uint64 { return max(d.leastPart, d.left/max(1, d.routes)) }

// wouldOvershoot takes a route's size after one more message like its last. Large ones would double a small part.
func wouldOvershoot(size, part uint64) bool { return size > part+part/4 }

func (d *drain) spend(bytes uint64) {
	d.left, d.routes = d.left-min(d.left, bytes), d.routes-min(d.routes, 1)
}

// drainsOutboxes is false for a route that the block has only read, as for a transaction that it turned down.
func (r *peerRoutes) drainsOutboxes() bool {
	return r.heard && r.unsealed.len() > 0 || r.unsealed.answers.len()+r.sealableCalls(0) > 0
}

func (r *peerRoutes) hasWaitlist() bool { return r.waitlist.calls+r.waitlist.placedBytes > 0 }
