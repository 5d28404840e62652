package directory

import (
	"context"
	"sync"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
)

// Approvals sorts ledgers by whether they have one member as a peer.
type Approvals struct {
	Approved []string `json:"approved"`
	NotYet   []string `json:"not_yet"`
	NoAnswer []string `json:"no_answer"`
}

// AskApprovals asks every other ledger that has not retired. It also returns the network with their later records.
func AskApprovals(ctx context.Context, network *netfile.Network, name string) (Approvals, *netfile.Network) {
	result := Approvals{[]string{}, []string{}, []string{}}
	request := &memberv1.ExchangeRequest{Sender: name, Held: Held(network)}
	lists := make([]*[]string, len(network.Ledgers))
	latest := network
	var mu sync.Mutex
	askOthers(ctx, network, name, nil, request, func(i int, answers Answers, err error) {
		mu.Lock()
		defer mu.Unlock()
		switch latest = latest.With(answers.Later(latest)...); {
		case err != nil:
			lists[i] = &result.NoAnswer
		case answers.Agree(func(a *memberv1.ExchangeResponse) bool { return len(a.GetAccepts()) > 0 }):
			lists[i] = &result.Approved
		default:
			lists[i] = &result.NotYet
		}
	})
	for i, list := range lists {
		if list != nil {
			*list = append(*list, network.Ledgers[i].Name)
		}
	}
	return result, latest
}
