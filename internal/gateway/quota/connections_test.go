package quota

import (
	"fmt"
	"testing"
)

func TestATokensRequestsHoldHalfOfTheConnections(t *testing.T) {
	t.Parallel()
	all, greedy := &Allowance{Limit: 100}, new(Connections)
	var leaves []func()
	for connection := range 100 {
		for range 2 {
			if leave, ok := greedy.Enter(all, fmt.Sprint(connection)); ok {
				leaves = append(leaves, leave)
			}
		}
	}
	if _, ok := new(Connections).Enter(all, "other"); !ok || len(leaves) != 2*50 {
		t.Errorf("one token has %d requests on connections of two each, and another is let in: %v", len(leaves), ok)
	}
	leaves[0]()
	if _, ok := greedy.Enter(all, "next"); ok {
		t.Error("a connection that still has a request made room")
	}
	for _, leave := range leaves[1:] {
		leave()
	}
	if _, ok := greedy.Enter(all, "next"); !ok {
		t.Error("connections with no request still count")
	}
}
