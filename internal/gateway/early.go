package gateway

import (
	"context"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/content"
)

// An early verdict is a receipt that enough of the ledger's nodes have verified, and that no block has yet. See
// journal/early-verdicts.md.

func (g *gateway) followReceipts(ctx context.Context, service string, handle func([]*ferryv1.CallStatus)) {
	req := &ledgerv1.IncomingRequest{Service: service, Receipts: true}
	g.ledger.Incoming(ctx, req, func(calls []*ledgerv1.IncomingCall) {
		verdicts := make([]*ferryv1.CallStatus, len(calls))
		for i, call := range calls {
			verdicts[i] = call.Receipt
		}
		handle(verdicts)
	})
}

// watchVerdict returns a channel that has nothing unless the verdict is wanted. The caller must call stop.
func (g *gateway) watchVerdict(wanted bool, service, key string) (_ <-chan []*ferryv1.CallStatus, stop func()) {
	if !wanted || key == "" || g.access.Load().services[service] == nil {
		return nil, func() {}
	}
	return g.verdicts.Watch(g.life, service, key)
}

func earlyVerdictOf(status *ferryv1.CallStatus, encoding ferryv1.Encoding) *ferryv1.EarlyVerdict {
	v := &ferryv1.EarlyVerdict{
		Pair: status.Pair, Index: status.Index, Key: status.Key, Verdict: status.Verdict, Reason: status.Reason,
	}
	v.Result, v.Text, v.Json = content.Render(status.Result, encoding)
	return v
}

// EarlyVerdicts implements the API.
func (g *gateway) EarlyVerdicts(
	ctx context.Context, req *ferryv1.EarlyVerdictsRequest,
	stream ferryv1connect.GatewayServiceEarlyVerdictsServerStream,
) error {
	service, failure := g.registered(ctx, req.Service)
	if failure != nil {
		return cause.Error(failure)
	}
	verdicts, stop := g.verdicts.Watch(g.life, service.Name, "")
	defer stop()
	for res := new(ferryv1.EarlyVerdictsResponse); ; {
		if err := grantOf(ctx).ended(); err != nil {
			return err
		}
		if err := stream.Send(res); err != nil {
			return err
		}
		select {
		case next := <-verdicts:
			res = new(ferryv1.EarlyVerdictsResponse)
			for _, status := range next {
				res.Verdicts = append(res.Verdicts, earlyVerdictOf(status, req.Encoding))
			}
		case <-g.feed.WhileReached().Done():
			return cause.Error(g.unreachable())
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
