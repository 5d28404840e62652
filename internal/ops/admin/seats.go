package admin

import (
	"context"
	"fmt"
	"slices"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// Seats says which of a CometBFT ledger's nodes hold which validator keys.
type Seats struct {
	// Validators is the present set.
	Validators []identity.PublicKey
	// held has the keys of each node that answered, which it does only once it has caught up.
	held  map[string][]identity.PublicKey
	nodes []netfile.Node
}

// Seats asks every node.
func (a *Admin) Seats(ctx context.Context) (*Seats, error) {
	current, err := a.Current(ctx)
	if err != nil {
		return nil, err
	}
	seats := &Seats{held: map[string][]identity.PublicKey{}, nodes: a.Ledger.Nodes}
	for _, key := range quorum.Validators(current.Root.Data) {
		seats.Validators = append(seats.Validators, identity.PublicKey(key))
	}
	// A node that fails has no entry.
	answers, _ := directory.AskEach(ctx, seats.nodes, a.config.Key,
		func(ctx context.Context, link *directory.Link) (*memberv1.ValidatorsResponse, error) {
			return link.Validators(ctx, &memberv1.ValidatorsRequest{})
		})
	for i, answer := range answers {
		if answer == nil {
			continue
		}
		keys := []identity.PublicKey{}
		for _, key := range answer.GetKeys() {
			if len(key) == len(identity.PublicKey{}) {
				keys = append(keys, identity.PublicKey(key))
			}
		}
		seats.held[seats.nodes[i].Name] = keys
	}
	return seats, nil
}

// Of returns the place in Validators of a node's key, or -1 for a spare. That of a node which does not answer
// is the one that no other node holds.
func (s *Seats) Of(node string) (int, error) {
	if keys, answered := s.held[node]; answered {
		return slices.IndexFunc(s.Validators, func(key identity.PublicKey) bool { return slices.Contains(keys, key) }),
			nil
	}
	unheld := slices.Clone(s.Validators)
	for _, other := range s.nodes {
		keys, answered := s.held[other.Name]
		if !answered && other.Name != node {
			return 0, fmt.Errorf("neither %s nor %s answers, so nothing shows which validator key is whose",
				node, other.Name)
		}
		unheld = slices.DeleteFunc(unheld, func(key identity.PublicKey) bool { return slices.Contains(keys, key) })
	}
	if len(unheld) > 1 {
		return 0, fmt.Errorf("%s does not answer, and no other node holds any of %d validator keys", node, len(unheld))
	}
	return slices.IndexFunc(s.Validators, func(key identity.PublicKey) bool { return slices.Contains(unheld, key) }),
		nil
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
	if taken, _ := s.Of(to); taken >= 0 || len(keys) == 0 {
		return nil, fmt.Errorf("%s is a validator already, or has no validator key", to)
	}
	validators := slices.Clone(s.Validators)
	validators[seat] = keys[0]
	return validators, nil
}

// node is the one that answered last.
func (a *Admin) node() netfile.Node {
	return netfile.Node{Name: a.Node().Name, Address: a.Node().Address, Key: a.Node().Key}
}
