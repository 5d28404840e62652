package inspect

import (
	"context"
	"fmt"

	"tidewater.example/ferry/internal/network/netfile"
)

// askOutside asks a node as another member's doctor would.
func (p probe) askOutside(ctx context.Context) Down {
	p.link, p.Inner = p.outer, netfile.Inner{}
	return p.ask(ctx).Down
}

func closedAddress(l *Ledger, node Down) Finding {
	return Finding{
		Kind: ClosedAddress, Subject: node.Name, From: l.Name,
		Problem: fmt.Sprintf("it serves at its inner address, but not at %s, where other members dial it: %q",
			node.Address, node.Cause),
		Next: "check the front or balancer that has that address, and that this machine may dial it; " +
			"see docs/operate/firewalls.md",
	}
}
