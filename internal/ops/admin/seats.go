package admin

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

// Seats says which of a CometBFT ledger's nodes hold which validator keys.
//
// A node can prove that it holds a key, but not that it holds no other. So what a node says of itself never
// clears it of a seat: only another node's proof does.
type Seats struct {
	// Validators is the set in Registry.
	Validators []identity.PublicKey
	Registry   *registry.Registry
	// held has the keys of each node that answered, which it does only once it has caught up.
	held  map[string][]identity.PublicKey
	nodes []netfile.Node
	// elsewhere names those that run with another consensus address than their entry has.
	elsewhere []string
	// away names the silent nodes that are known to have had a key.
	away map[identity.PublicKey][]string
	// used has the keys that are known to have had a seat. Any of them may have leaked.
	used []identity.PublicKey
}

// Seats asks every node.
func (a *Admin) Seats(ctx context.Context) (*Seats, error) {
	current, err := a.Latest(ctx)
	if err != nil {
		return nil, err
	}
	seats := a.seats(ctx, current, a.Ledger.Nodes)
	seats.used, err = a.everSeated(ctx)
	return seats, err
}

// everSeated lists the validator keys in the network file and in the log, which also has other machines' rotations.
func (a *Admin) everSeated(ctx context.Context) (keys []identity.PublicKey, _ error) {
	for _, root := range a.Ledger.Roots() {
		keys = append(keys, directory.KeysOf(root)...)
	}
	made, err := a.Made(ctx)
	for _, change := range made {
		if change.Rotate != nil {
			keys = append(keys, directory.KeysOf(*change.Rotate)...)
		}
	}
	return keys, err
}

func (a *Admin) seats(ctx context.Context, current *registry.Registry, nodes []netfile.Node) *Seats {
	seats := &Seats{
		Validators: ValidatorsOf(current), Registry: current, held: map[string][]identity.PublicKey{}, nodes: nodes,
	}
	// A node that fails has no entry.
	answers, _ := directory.AskEach(ctx, nodes, a.config.Key, askForKeys)
	for i, answer := range answers {
		if answer == nil {
			continue
		}
		keys := []identity.PublicKey{}
		for _, raw := range answer.GetKeys() {
			if len(raw) != len(identity.PublicKey{}) {
				continue
			}
			if key := identity.PublicKey(raw); identity.Possesses(nodes[i].Key, key, answer.GetProofs()) {
				keys = append(keys, key)
			}
		}
		seats.held[nodes[i].Name] = keys
		if running := answer.GetConsensusAddress(); running != "" && running != nodes[i].ConsensusAddress {
			seats.elsewhere = append(seats.elsewhere, nodes[i].Name)
		}
	}
	seats.findAway(answers, func(key identity.PublicKey) string {
		if at := a.layout.Holder(a.Ledger, key); at >= 0 {
			return a.Ledger.Nodes[at].Name
		}
		return ""
	})
	return seats
}

// askForKeys gets an empty answer from a node whose engine has no seats.
func askForKeys(ctx context.Context, link *directory.Link) (*memberv1.ValidatorsResponse, error) {
	answer, err := link.Validators(ctx, &memberv1.ValidatorsRequest{})
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return &memberv1.ValidatorsResponse{}, nil
	}
	return answer, err
}

// ValidatorsOf lists a ledger's own validators.
func ValidatorsOf(r *registry.Registry) []identity.PublicKey { return directory.KeysOf(r.Root) }

// Of returns the place in Validators of a node's key, or -1 if every key is another node's.
func (s *Seats) Of(node string) (int, error) {
	var open, claimed []int
	for seat, key := range s.Validators {
		holders := s.holders(key)
		own := slices.Contains(holders, node)
		if own {
			claimed = append(claimed, seat)
		}
		anothers := len(s.away[key]) > 0 && !slices.Contains(s.away[key], node)
		if len(holders) == 0 && !anothers || own && len(holders) == 1 {
			open = append(open, seat)
		}
	}
	silent := slices.DeleteFunc(s.silent(), func(name string) bool { return name == node })
	sole := slices.DeleteFunc(slices.Clone(claimed), func(seat int) bool { return !slices.Contains(open, seat) })
	switch {
	case len(open) == 0 && len(claimed) == 0:
		return -1, nil
	case len(open) == 0:
		key := s.Validators[claimed[0]]
		return 0, fmt.Errorf("validator key %s is held by each of %s", key, hint.Some(s.holders(key)))
	case len(open) == 1 && len(silent) == 0:
		return open[0], nil
	case len(sole) == 1 && len(open)-1 <= len(silent):
		return sole[0], nil
	case len(silent) > 0:
		return 0, fmt.Errorf("nothing shows which validator key is whose while these do not answer: %s",
			hint.Some(s.silent()))
	}
	return 0, fmt.Errorf("nothing shows which key is that of %s: no other node holds any of %d", node, len(open))
}

// Passing returns the validators after one node has taken another's seat, or nil if the other has none.
func (s *Seats) Passing(from, to string) ([]identity.PublicKey, error) {
	keys, answered := s.held[to]
	if !answered {
		return nil, fmt.Errorf("%s has not caught up, or does not run", to)
	}
	seat, err := s.Of(from)
	if err != nil || seat < 0 {
		return nil, err
	}
	if seatOf(keys, s.Validators) >= 0 {
		return nil, fmt.Errorf("%s is a validator already", to)
	}
	isUsed := func(key identity.PublicKey) bool { return slices.Contains(s.used, key) }
	if keys = slices.DeleteFunc(slices.Clone(keys), isUsed); len(keys) != 1 {
		return nil, fmt.Errorf("%s must have one validator key that never had a seat, as `ferry member key %[1]s` "+
			"makes, and has %d", to, len(keys))
	}
	if holders := s.holders(keys[0]); slices.Contains(holders, from) {
		return nil, fmt.Errorf("%s has the validator key of %s too", from, to)
	}
	validators := slices.Clone(s.Validators)
	validators[seat] = keys[0]
	return validators, nil
}

// holders names the nodes that have a key.
func (s *Seats) holders(key identity.PublicKey) (names []string) {
	for _, node := range s.nodes {
		if slices.Contains(s.held[node.Name], key) {
			names = append(names, node.Name)
		}
	}
	return names
}

// silent names the nodes that did not answer.
func (s *Seats) silent() (names []string) {
	for _, node := range s.nodes {
		if _, answered := s.held[node.Name]; !answered && !slices.Contains(names, node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

// signers counts the validators of a set as which the nodes that answered could sign. Each signs as one.
func (s *Seats) signers(validators []identity.PublicKey) int {
	seated := map[int]bool{}
	for _, keys := range s.held {
		if seat := seatOf(keys, validators); seat >= 0 {
			seated[seat] = true
		}
	}
	return len(seated)
}

func seatOf(held, validators []identity.PublicKey) int {
	return slices.IndexFunc(validators, func(key identity.PublicKey) bool { return slices.Contains(held, key) })
}
