package gateway

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// damagedNode has lost the block in which the call under the key "0" ended.
type damagedNode struct{ nodeAt }

func (damagedNode) Lookup(_ context.Context, req *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	res := &ledgerv1.LookupResponse{}
	for _, ref := range req.Calls {
		if ref.Key == "0" {
			return nil, connect.NewError(connect.CodeDataLoss, "block 1 is damaged")
		}
		res.Calls = append(res.Calls, &ferryv1.CallStatus{Key: ref.Key})
	}
	return res, nil
}

func TestALostBlockFailsNoLookUpThatOnlySharesItsRead(t *testing.T) {
	t.Parallel()
	const sharers = 3
	g := gatewayOf(t, damagedNode{})
	g.life = t.Context()
	ctx := asAnyService(t, g)
	for range lookupReads {
		grantOf(ctx).lookups.slots <- struct{}{}
	}
	var asking sync.WaitGroup
	for i := range sharers {
		asking.Go(func() {
			key := fmt.Sprint(i)
			status, _, failure := g.lookup(ctx, &ledgerv1.CallRef{Service: "echo", Key: key}, 0)
			if i == 0 && !historyLost(failure) || i > 0 && status.GetKey() != key {
				t.Errorf("key %s gives %v, %v", key, status, failure)
			}
		})
	}
	joined := func() bool {
		grantOf(ctx).lookups.mu.Lock()
		defer grantOf(ctx).lookups.mu.Unlock()
		return grantOf(ctx).lookups.next != nil && len(grantOf(ctx).lookups.next.req.Calls) == sharers
	}
	for !joined() && !t.Failed() {
		time.Sleep(time.Millisecond)
	}
	<-grantOf(ctx).lookups.slots
	asking.Wait()
}
