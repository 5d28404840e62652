package catchup

import (
	"context"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
)

// interrupted is a node that fails so many requests for chunks after the first, and counts the copies that begin.
type interrupted struct {
	service
	failures, beginnings *atomic.Int32
}

func (i interrupted) ReadState(
	ctx context.Context, request *catchupv1.ReadStateRequest,
) (*catchupv1.ReadStateResponse, error) {
	first := len(request.GetFrom()) == 0
	if first && !request.GetDigestOnly() {
		i.beginnings.Add(1)
	}
	if !first && i.failures.Add(-1) >= 0 {
		return nil, connect.NewError(connect.CodeUnavailable, "the link is cut")
	}
	return i.service.ReadState(ctx, request)
}

func TestACopyGoesOnAfterEveryLinkHasFailed(t *testing.T) {
	t.Parallel()
	nodes := newLedger(t, newChain(), 4)
	var failures, beginnings atomic.Int32
	failures.Store(6)
	for _, node := range nodes[1:] {
		node.lie = func(honest service) catchupv1connect.CatchUpServiceHandler {
			return interrupted{honest, &failures, &beginnings}
		}
		node.restart()
	}
	advance(100, nodes[1:]...)
	nodes[0].catchUp(0)
	nodes[0].check(100)
	if beginnings.Load() != 1 || failures.Load() > 0 {
		t.Errorf("the copy began %d times, with %d failures left", beginnings.Load(), failures.Load())
	}
}

func TestACopyDoesNotWaitForAStateThatIsGone(t *testing.T) {
	t.Parallel()
	nodes := newLedger(t, newChain(), 4)
	advance(100, nodes[1:]...)
	must(t, nodes[0].persist(t.Context(), "test", func(s *session) error {
		const gone = 3
		steps := 0
		err := s.whilePinned(t.Context(), gone, func() error { steps++; return errGone })
		if err == nil || steps != 1 {
			t.Errorf("after %d steps: %v", steps, err)
		}
		return nil
	}))
}
