package catchup

import (
	"context"
	"slices"

	lightv1 "tidewater.example/ferry/api/ferry/light/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
)

// Vouch reports whether one of some peers must be sound, going by the validators in office.
func (n *Node) Vouch(ctx context.Context, peers []string) bool {
	if len(peers) < n.config.Trust.Set().Enough() {
		return false
	}
	s, err := n.dial()
	if err != nil {
		return false
	}
	defer s.close()
	set, err := n.config.Trust.Confirm(ctx, s.sources(), peers...)
	return err == nil && set.Vouch(peers...)
}

// LatestSet follows the rotations that any peer proves, whatever its generation. They may be of a history that was
// left, so the node's own anchor stays where it is. The set is empty if that is of no use, or they lead two ways.
func (n *Node) LatestSet(ctx context.Context) light.Set {
	s, err := n.dial()
	if err != nil {
		return light.Set{}
	}
	defer s.close()
	for _, peer := range s.all {
		peer.isKin = func() bool { return true }
	}
	return n.config.Trust.Explore(ctx, s.sources())
}

// sources has this node first. Its own key shows, like any other, that the validators have not handed over.
func (s *session) sources() []light.Source {
	own := light.Node{Name: light.Self, Key: identity.Public(s.config.Key)}
	sources := []light.Source{{Node: own, Ask: office{s.Node}.Office}}
	for _, peer := range s.all {
		node := light.Node{Name: peer.name, Key: peer.key}
		sources = append(sources, light.Source{Node: node, Ask: askOffice(peer)})
	}
	return sources
}

func askOffice(peer *link) light.Ask {
	return func(ctx context.Context, request *lightv1.OfficeRequest) (*lightv1.OfficeResponse, error) {
		return ask(ctx, peer, func(ctx context.Context, peer *link) (*lightv1.OfficeResponse, error) {
			return peer.office.Office(ctx, request)
		})
	}
}

// beforeBase is what a node that lacks its generation's base tells itself. An order may have replaced the validators
// of its data by then, so it knows no more than its anchor. Hashes prove the blocks up to the base, whoever gives them.
func (o office) beforeBase(ctx context.Context, request *lightv1.OfficeRequest) (*lightv1.OfficeResponse, error) {
	answer, err := o.Office(ctx, request)
	if err == nil {
		answer.Root = request.GetRoot()
	}
	return answer, err
}

// seat finds the witnesses of an attempt.
func (s *session) seat(ctx context.Context) (err error) {
	var names []string
	for _, peer := range s.all {
		names = append(names, peer.name)
	}
	sources := s.sources()
	s.set, err = s.config.Trust.Confirm(ctx, sources, names...)
	if err != nil && s.store.Height() < s.config.Generation.Height {
		sources[0].Ask = office{s.Node}.beforeBase
		s.set, err = s.config.Trust.Confirm(ctx, sources, names...)
	}
	if err != nil {
		return err
	}
	seated := s.set.Distinct(names...)
	s.witnesses = s.set.Enough()
	s.links = slices.DeleteFunc(slices.Clone(s.all), func(peer *link) bool {
		return !slices.Contains(seated, peer.name) && !s.set.Vouch(peer.name)
	})
	return nil
}
