package client

import (
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// pendingList is one listing of a service's pending calls. A gateway's failure leaves many completions in doubt at
// once, and they share it.
type pendingList struct {
	// turn has a value while the rest is in use, and wanted counts those who have the turn or wait for it.
	turn   chan struct{}
	wanted atomic.Int64
	// The listing began at the block height, or a later one.
	service string
	height  uint64
	states  map[pendingName]ferryv1.LegState
}

type pendingName struct {
	from  string
	lane  uint32
	index uint64
}

// findPending says whether a completion's call is pending as of a block or a later one, and its state if it is a leg.
func (c *Client) findPending(
	ctx context.Context, req *ferryv1.CompleteRequest, height uint64,
) (state ferryv1.LegState, pending bool, _ error) {
	list := &c.pending
	list.wanted.Add(1)
	select {
	case list.turn <- struct{}{}:
	case <-ctx.Done():
		list.wanted.Add(-1)
		return 0, false, context.Cause(ctx)
	}
	defer func() {
		if list.wanted.Add(-1) == 0 {
			list.states = nil
		}
		<-list.turn
	}()
	if list.states == nil || list.service != req.Pair.GetTo() || list.height < height {
		heard, states := c.heard.Load(), map[pendingName]ferryv1.LegState{}
		for call, err := range c.ListPending(ctx, req.Pair.GetTo()) {
			if err != nil {
				return 0, false, err
			}
			states[pendingName{call.Pair.GetFrom(), call.Pair.GetLane(), call.Index}] = legState(call)
		}
		list.service, list.height, list.states = req.Pair.GetTo(), heard, states
	}
	state, pending = list.states[pendingName{req.Pair.GetFrom(), req.Pair.GetLane(), req.Index}]
	return state, pending, nil
}

// legState is unspecified for a call that is no leg.
func legState(call *ferryv1.PendingCall) ferryv1.LegState {
	for _, leg := range call.Deal.GetLegs() {
		if proto.Equal(leg.Pair, call.Pair) {
			return leg.State
		}
	}
	return ferryv1.LegState_LEG_STATE_UNSPECIFIED
}
