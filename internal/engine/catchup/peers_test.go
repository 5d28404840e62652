package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/wake"
)

// asking runs a session whose peers are never dialled, in simulated time.
func asking(t *testing.T, peers int, took func(first bool) time.Duration) (spent time.Duration) {
	n := newLedger(t, newChain(), 1)[0].Node
	for range peers {
		n.config.Peers = append(n.config.Peers, Peer{Key: identity.Public(identity.NewKey())})
	}
	n.config.Peers[0].Name = "first"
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
