// Package inspect finds out what a running network is doing, and why a call is stuck.
//
// It reads the ledgers whose admin keys the operator holds, and of the others learns only whether they
// answer. So it shows no more than that member may see. It changes nothing. The cost of a Snapshot
// grows with ledgers and routes, never with pairs. Results are plain values that encode as JSON; text
// in them that came from an app or a peer is quoted in sentences, and raw in fields of its own.
package inspect

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/transport/rpc"
)

// ReadTimeout is how long a ledger has to answer before it counts as unreachable.
const ReadTimeout = 5 * time.Second

// Inspector reads one network. It is safe for concurrent use, and keeps its connections until Close.
type Inspector struct {
	// LateAfter is the time after which a call is late, if it is set before the first read. It is at most LatestTarget.
	LateAfter time.Duration

	network *netfile.Network
	// Both are by ledger.
	admins map[string]*admin.Admin
	probes map[string][]probe
}

// ErrNoAdminKey says that the operator can read none of the ledgers in question.
var ErrNoAdminKey = errors.New("no admin key")

// Open loads the admin keys that are in layout. Nothing is connected until it is first read.
func Open(network *netfile.Network, layout netfile.Layout) (*Inspector, error) {
	in := &Inspector{network: network, admins: map[string]*admin.Admin{}, probes: map[string][]probe{}}
	for _, l := range admin.Held(network, layout) {
		client, err := admin.Dial(network, layout, l)
		if err != nil {
			return nil, err
		}
		in.admins[l.Name] = client
	}
	if len(in.admins) == 0 {
		return nil, fmt.Errorf("%s holds %w of any ledger", layout.Keys, ErrNoAdminKey)
	}
	for _, p := range network.Processes() {
		// Another member's gateways are no business of ours, and may well be closed to us.
		ownGateway := p.Role == netfile.RoleGateway && in.admins[p.Ledger.Name] != nil
		if p.Role == netfile.RoleLedger || ownGateway {
			link, err := in.dial(p)
			var outer *rpc.Client
			if err == nil && p.Reach() != p.Address {
				outer, err = rpc.NewClient(rpc.ClientConfig{Address: p.Address, Server: p.Key})
			}
			if err != nil {
				return nil, err
			}
			in.probes[p.Ledger.Name] = append(in.probes[p.Ledger.Name], probe{p, link, outer})
		}
	}
	return in, nil
}

// Network is the one that the inspector was opened with.
func (in *Inspector) Network() *netfile.Network { return in.network }

// Close frees the connections.
func (in *Inspector) Close() {
	for _, client := range in.admins {
		client.Close()
	}
	for _, probes := range in.probes {
		for _, p := range probes {
			if p.link.Close(); p.outer != nil {
				p.outer.Close()
			}
		}
	}
}

// explain shortens a failed read to its cause.
func explain(err error) string {
	if errors.Is(err, context.DeadlineExceeded) || connect.CodeOf(err) == connect.CodeDeadlineExceeded {
		return fmt.Sprintf("no answer within %v", ReadTimeout)
	}
	if failure, ok := errors.AsType[*connect.Error](err); ok && failure.Message() != "" {
		return failure.Message()
	}
	return err.Error()
}
