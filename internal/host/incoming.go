package host

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// previewBytes bounds what one service's readers are shown of a delivery, and previewsBehind how many deliveries
	// one may be behind. The rest is left out, and is read from its block.
	previewBytes   = 512 << 10
	previewsBehind = 64
	// previewOverhead stands for a call's pair and numbers.
	previewOverhead = 256
)

// previews shows gateways the calls of each delivery that the mempool accepts, for early offers (W7).
type previews struct {
	mu sync.RWMutex
	// readers are by service.
	readers map[string][]chan *ledgerv1.IncomingResponse
}

// Incoming promises nothing: a call may be left out, come twice, or never reach a block.
func (s service) Incoming(
	ctx context.Context, request *ledgerv1.IncomingRequest, link ledgerv1connect.LedgerServiceIncomingServerStream,
) error {
	stream, err := s.openStream(ctx, Member)
	if err != nil {
		return err
	}
	defer s.closeStream(stream)
	if !route.ValidName(request.GetService()) {
		return connect.Errorf(connect.CodeInvalidArgument, "a service's name is %s", route.NameRule)
	}
	shown, stop := s.previews.read(request.GetService())
	defer stop()
	for err = link.SendHeaders(); err == nil; {
		select {
		case response := <-shown:
			err = link.Send(response)
		case <-stream.ctx.Done():
			err = context.Cause(stream.ctx)
		}
	}
	return err
}

func (p *previews) read(service string) (_ <-chan *ledgerv1.IncomingResponse, stop func()) {
	reader := make(chan *ledgerv1.IncomingResponse, previewsBehind)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.readers == nil {
		p.readers = map[string][]chan *ledgerv1.IncomingResponse{}
	}
	p.readers[service] = append(p.readers[service], reader)
	return reader, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		at := slices.Index(p.readers[service], reader)
		if p.readers[service] = slices.Delete(p.readers[service], at, at+1); len(p.readers[service]) == 0 {
			delete(p.readers, service)
		}
	}
}

// preview leaves out a delivery that waits for its source's word, since no block may take that one.
func (h *Host) preview(delivery *route.Delivery) {
	p := &h.previews
	p.mu.RLock()
	defer p.mu.RUnlock()
	if len(p.readers) == 0 {
		return
	}
	shown := previewsOf(delivery, h.config.Ledger, func(service string) bool { return p.readers[service] != nil })
	if len(shown) == 0 || h.sightings.Holds(delivery) {
		return
	}
	for service, response := range shown {
		for _, reader := range p.readers[service] {
			select {
			case reader <- response:
			default:
			}
		}
	}
}

// previewsOf returns each wanted service's calls: as many of each pair's first as one ballot can name, and no leg.
// A call with documents waits for them (A3).
func previewsOf(
	delivery *route.Delivery, ledger string, wanted func(string) bool,
) map[string]*ledgerv1.IncomingResponse {
	shown, counts, sizes := map[string]*ledgerv1.IncomingResponse{}, map[route.Pair]int{}, map[string]int{}
	for _, body := range delivery.Bodies {
		for r := codec.NewReader(route.Unsalted(body)); r.Len() > 0; {
			m := route.ReadMessage(&r)
			if r.Err() != nil {
				return nil // Its block will freeze the source.
			}
			if m.Kind != route.Call || m.Leg || m.Parcel != nil || len(m.Body) > txn.EarlyBytes ||
				!wanted(m.Pair.To) || counts[m.Pair] == txn.EarlyCalls || sizes[m.Pair.To] >= previewBytes {
				continue
			}
			counts[m.Pair]++
			if sizes[m.Pair.To] += len(m.Body) + previewOverhead; shown[m.Pair.To] == nil {
				shown[m.Pair.To] = new(ledgerv1.IncomingResponse)
			}
			shown[m.Pair.To].Calls = append(shown[m.Pair.To].Calls, &ledgerv1.IncomingCall{
				Pair: &ferryv1.Pair{
					From: delivery.Seal.Source + "/" + m.Pair.From, To: ledger + "/" + m.Pair.To,
					Lane: uint32(m.Pair.Lane),
				},
				Call: &ferryv1.WaitingCall{Index: m.Index, DeadlineUnixMs: m.DeadlineMs, Payload: m.Body, Long: m.Long},
			})
		}
	}
	return shown
}
