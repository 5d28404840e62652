package inspect

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/relay"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/wire/member"
)

// reconnect is how long a relay may take to find a ledger that has come back.
const reconnect = 4 * time.Second

// Relay is a relay as the ledgers that were read see it. Nothing is known of it if none was.
type Relay struct {
	Name string `json:"name"`
	// Own is false if it belongs to a member whose admin key is not here.
	Own bool `json:"own"`
	// Reaches and Misses list the ledgers to which it is connected, and those that it should attend and does not.
	Reaches []string `json:"reaches,omitempty"`
	Misses  []string `json:"misses,omitempty"`
}

func relaysOf(network *netfile.Network, readings []*reading) []Relay {
	relays, own := []Relay{}, map[string]bool{}
	var read []*reading
	for _, r := range readings {
		own[r.Name] = r.Own && !network.Ledger(r.Name).Retired
		if own[r.Name] && r.Read() {
			read = append(read, r)
		}
	}
	attends := postsIn(network)
	for _, listed := range network.Relays {
		relay := Relay{Name: listed.Name, Own: true}
		for name := range member.Owners(relay.Name) {
			if isOwn, listed := own[name]; listed {
				relay.Own = isOwn
			}
		}
		for _, r := range read {
			if slices.Contains(r.relays, relay.Name) {
				relay.Reaches = append(relay.Reaches, r.Name)
			} else if attends(relay.Name, r.Name) {
				relay.Misses = append(relay.Misses, r.Name)
			}
		}
		relays = append(relays, relay)
	}
	return relays
}

// postsIn returns a test of whether a relay always attends a ledger.
func postsIn(network *netfile.Network) func(relay, ledger string) bool {
	topology := relay.TopologyOf(network)
	roster, ledgers := rank.NewRoster(topology.Roster).In(topology.Sites), slices.Collect(maps.Keys(topology.Ledgers))
	return func(relay, ledger string) bool { return roster.Attends(relay, ledger, ledgers) }
}

// relay reports a relay that is gone. It gets time to come back, unless some route has waited too long already.
func (v *visit) relay(r *Relay) {
	if !r.Own || len(r.Misses) == 0 {
		return
	}
	late := v.watch(waitKey{ProcessDown, r.Name}, 0, reconnect+slack).late
	missed := slices.ContainsFunc(v.Findings, func(f Finding) bool { return f.Kind == NeglectedRoute })
	if late || missed {
		v.add(Finding{
			Kind: ProcessDown, Subject: r.Name, From: r.Misses[0],
			Problem: "it is not connected to " + hint.Some(r.Misses),
			Next: fmt.Sprintf("read its log, which names a ledger that refuses it; if it is down, start it with "+
				"`ferry relay %s`", r.Name),
		})
	}
}
