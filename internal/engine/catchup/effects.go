package catchup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/internal/storage/store"
)

func (s service) Effects(_ context.Context, request *catchupv1.EffectsRequest) (*catchupv1.EffectsResponse, error) {
	effects := s.config.Effects(request.GetHeight())
	if effects == nil {
		return nil, coded(store.ErrNoBlock)
	}
	return &catchupv1.EffectsResponse{Checksums: effects}, nil
}

// Differing names the services whose handlers, in a recent block, did otherwise here than on over a third of the
// validators, for which the seated peers stand. So no faulty node can have one blamed. It fails if too few nodes, or
// not this one, still know what they did.
func (n *Node) Differing(
	ctx context.Context, height uint64, seated []string, validators int,
) (services []string, err error) {
	own := n.config.Effects(height)
	if own == nil {
		return nil, store.ErrNoBlock
	}
	s, err := n.dial()
	if err != nil {
		return nil, err
	}
	defer s.close()
	isSpare := func(peer *link) bool { return !slices.Contains(seated, peer.name) }
	asked := slices.DeleteFunc(slices.Clone(s.all), isSpare)
	others := max(validators-1, len(asked))
	enough := min(validators/3+1, others)
	// Only a node that differs counts as an answer, or quick ones that agree would end the wait for it.
	var agreeing atomic.Int64
	answers, err := askAll(ctx, asked, enough, func(ctx context.Context, peer *link) (map[string]uint32, error) {
		response, err := peer.Effects(ctx, &catchupv1.EffectsRequest{Height: height})
		if err == nil && maps.Equal(response.GetChecksums(), own) {
			agreeing.Add(1)
			return nil, errors.New("its handlers did the same")
		}
		return response.GetChecksums(), err
	})
	if others-int(agreeing.Load()) < enough {
		return nil, nil
	}
	for _, service := range slices.Sorted(maps.Keys(own)) {
		differing := 0
		for _, theirs := range answers {
			if sum, ran := theirs[service]; !ran || sum != own[service] {
				differing++
			}
		}
		if differing >= enough {
			services = append(services, service)
		}
	}
	return services, err
}
