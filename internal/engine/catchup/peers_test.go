package catchup

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/transport/wake"
)

// asking runs a session whose peers are never dialled, in simulated time.
func asking(t *testing.T, peers int, took func(first bool) time.Duration) (spent time.Duration) {
	n := newLedger(t, newChain(), 1)[0].Node
	names := []string{"first", "second", "third"}[:peers]
	for _, name := range names {
		n.config.Peers.Set(append(n.config.Peers.Get(), Peer{Name: name, Key: identity.Public(identity.NewKey())}))
	}
	n.config.Trust = light.New(light.Config{Names: names})
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		began := time.Now()
		must(t, n.persist(ctx, "test", func(s *session) error {
			_, err := fromAny(ctx, s, func(ctx context.Context, peer *link) (bool, error) {
				return wake.Sleep(ctx, took(peer.name == "first")), ctx.Err()
			})
			return err
		}))
		spent = time.Since(began)
	})
	return spent
}

func TestABlockThatTakesLongToCrossIsTaken(t *testing.T) {
	const crossing = 10 * time.Minute
	for peers, most := range map[int]time.Duration{1: crossing, 3: 3 * crossing} {
		if spent := asking(t, peers, func(bool) time.Duration { return crossing }); spent > most {
			t.Errorf("from %d peers it took %v", peers, spent)
		}
	}
}

func TestAPeerThatDawdlesLosesItsTurn(t *testing.T) {
	spent := asking(t, 3, func(first bool) time.Duration {
		if first {
			return time.Hour
		}
		return 0
	})
	if spent != firstTurn {
		t.Errorf("it held the node up for %v", spent)
	}
}

// Only two peers have what three must confirm, so every source fails.
func TestAPeerThatHangsIsWaitedForOnceInEachAttempt(t *testing.T) {
	const handshake = 10 * time.Second
	s := &session{Node: newLedger(t, newChain(), 1)[0].Node}
	read := func(ctx context.Context, peer *link) ([]byte, error) {
		switch peer.name {
		case "hung":
			wake.Sleep(ctx, handshake)
			return nil, connect.NewError(connect.CodeUnavailable, "no handshake")
		case "behind":
			return nil, connect.NewError(connect.CodeNotFound, "no such block")
		}
		return []byte("digest"), nil
	}
	isHung := func(peer *link) bool { return peer.hung.Load() }
	synctest.Test(t, func(t *testing.T) {
		s.config.Trust = light.New(light.Config{Names: []string{"hung", "sound", "other", "behind"}})
		s.all = []*link{{name: "hung"}, {name: "sound"}, {name: "other"}, {name: "behind"}}
		for range 2 {
			began := time.Now()
			err := s.try(t.Context(), func(s *session) error {
				s.witnesses = 3
				_, errAny := fromAny(t.Context(), s, func(ctx context.Context, source *link) ([]byte, error) {
					digest, err := read(ctx, source)
					if err != nil {
						return nil, err
					}
					return digest, s.confirm(ctx, source, claim{digest, read})
				})
				if unmarked := slices.DeleteFunc(slices.Clone(s.links), isHung); len(unmarked) != 3 {
					t.Errorf("%d of three peers that answer are still asked", len(unmarked))
				}
				_, errAll := askAll(t.Context(), s.links, s.witnesses, read)
				return errors.Join(errAny, errAll)
			})
			if spent := time.Since(began); err == nil || spent != handshake {
				t.Fatalf("an attempt took %v, and gave %v", spent, err)
			}
			s.demote(s.links[0]) // The next time, it is first asked to confirm.
		}
	})
}

// mute is a node that tells its tip, and then leaves requests for blocks and state unanswered.
type mute struct{ service }

func (mute) ReadChanges(ctx context.Context, _ *catchupv1.ReadChangesRequest) (*catchupv1.ReadChangesResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (mute) ReadState(ctx context.Context, _ *catchupv1.ReadStateRequest) (*catchupv1.ReadStateResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAPeerThatSendsNothingIsLeftWellBeforeItsTurnEnds(t *testing.T) {
	t.Parallel()
	nodes := newLedger(t, newChain(), 4)
	nodes[1].lie = func(honest service) catchupv1connect.CatchUpServiceHandler { return mute{honest} }
	nodes[1].restart()
	advance(100, nodes[1:]...)
	ctx, cancel := context.WithTimeout(t.Context(), firstTurn-time.Second)
	defer cancel()
	must(t, nodes[0].Level(ctx, 100))
}

// starved is a node that takes longer over each request for blocks than it is first given.
type starved struct{ service }

func (s starved) ReadChanges(
	ctx context.Context, request *catchupv1.ReadChangesRequest,
) (*catchupv1.ReadChangesResponse, error) {
	wake.Sleep(ctx, firstSilence*5/4)
	return s.service.ReadChanges(ctx, request)
}

func TestPeersThatAreAllSlowToAnswerAreWaitedFor(t *testing.T) {
	t.Parallel()
	nodes := newLedger(t, newChain(), 4)
	for _, node := range nodes[1:] {
		node.lie = func(honest service) catchupv1connect.CatchUpServiceHandler { return starved{honest} }
		node.restart()
	}
	advance(3, nodes[1:]...)
	nodes[0].catchUp(3)
}
