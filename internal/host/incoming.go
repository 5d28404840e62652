package host

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// previewBytes bounds what a reader is shown of a delivery, and previewsBehind how many deliveries it may be
	// behind. The rest is left out, and is read from its block.
	previewBytes   = 512 << 10
	previewsBehind = 64
	// previewOverhead stands for a message's pair and numbers.
	previewOverhead = 256
)

// previews shows gateways the messages of each delivery that the mempool accepts, for early offers (W7) and verdicts.
type previews struct {
	mu      sync.RWMutex
	readers map[topic][]chan *preview
}

// A topic is the calls to a service, or the receipts for those from it.
type topic struct {
	service string
	kind    route.Kind
}

// A preview is one topic's part of a delivery. Its readers share it.
type preview struct {
	seal     *route.Seal
	messages []route.Message
	bytes    int
}

// Incoming promises nothing: a message may be left out, come twice, or never reach a block.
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
	wanted, show := topic{request.GetService(), route.Call}, s.showCalls
	if request.GetReceipts() {
		wanted.kind, show = route.Receipt, s.showReceipts
	}
	shown, stop := s.previews.read(wanted)
	defer stop()
	for err = link.SendHeaders(); err == nil; {
		select {
		case next := <-shown:
			var response *ledgerv1.IncomingResponse
			if response, err = show(next); len(response.GetCalls()) > 0 {
				err = link.Send(response)
			}
		case <-stream.ctx.Done():
			err = context.Cause(stream.ctx)
		}
	}
	return err
}

func (s service) showCalls(p *preview) (*ledgerv1.IncomingResponse, error) {
	response := new(ledgerv1.IncomingResponse)
	for _, m := range p.messages {
		response.Calls = append(response.Calls, &ledgerv1.IncomingCall{
			Pair: pairBetween(p.seal.Source, s.config.Ledger, m.Pair),
			Call: &ferryv1.WaitingCall{Index: m.Index, DeadlineUnixMs: m.DeadlineMs, Payload: m.Body, Long: m.Long},
		})
	}
	return response, nil
}

func (s service) showReceipts(p *preview) (*ledgerv1.IncomingResponse, error) {
	return read(s, func(r reading) (*ledgerv1.IncomingResponse, error) {
		response := new(ledgerv1.IncomingResponse)
		if !r.SharesHistory(p.seal) {
			return response, nil
		}
		for _, m := range p.messages {
			pair := pairBetween(s.config.Ledger, p.seal.Source, m.Pair)
			if key, awaits := r.AwaitsReceipt(pair, m.Index); awaits {
				receipt := &ferryv1.CallStatus{Key: key, Pair: pair, Index: m.Index, Result: m.Body}
				broker.SetVerdict(receipt, m.Reason)
				response.Calls = append(response.Calls, &ledgerv1.IncomingCall{Receipt: receipt})
			}
		}
		return response, nil
	})
}

func pairBetween(source, destination string, pair route.Pair) *ferryv1.Pair {
	return &ferryv1.Pair{From: source + "/" + pair.From, To: destination + "/" + pair.To, Lane: uint32(pair.Lane)}
}

func (p *previews) read(wanted topic) (_ <-chan *preview, stop func()) {
	reader := make(chan *preview, previewsBehind)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.readers == nil {
		p.readers = map[topic][]chan *preview{}
	}
	p.readers[wanted] = append(p.readers[wanted], reader)
	return reader, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		at := slices.Index(p.readers[wanted], reader)
		if p.readers[wanted] = slices.Delete(p.readers[wanted], at, at+1); len(p.readers[wanted]) == 0 {
			delete(p.readers, wanted)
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
	shown := p.of(delivery)
	if len(shown) == 0 || h.sightings.Holds(delivery) {
		return
	}
	for wanted, next := range shown {
		for _, reader := range p.readers[wanted] {
			select {
			case reader <- next:
			default:
			}
		}
	}
}

// of returns what has readers. Of each pair's calls that is as many as one ballot can name, and no leg.
func (p *previews) of(delivery *route.Delivery) map[topic]*preview {
	shown, calls := map[topic]*preview{}, map[route.Pair]int{}
	for _, body := range delivery.Bodies {
		for r := codec.NewReader(route.Unsalted(body)); r.Len() > 0; {
			m := route.ReadMessage(&r)
			if r.Err() != nil {
				return nil // Its block will freeze the source.
			}
			var wanted topic
			switch {
			case m.Parcel != nil: // Only a block can begin to fetch its documents (A3).
			case m.Kind == route.Call && !m.Leg && len(m.Body) <= txn.EarlyBytes && calls[m.Pair] < txn.EarlyCalls:
				wanted = topic{m.Pair.To, m.Kind}
			case m.Kind == route.Receipt && m.Reason != contract.Pending:
				wanted = topic{m.Pair.From, m.Kind}
			}
			if p.readers[wanted] == nil {
				continue
			}
			if shown[wanted] == nil {
				shown[wanted] = &preview{seal: &delivery.Seal}
			}
			if next := shown[wanted]; next.bytes+len(m.Body) < previewBytes {
				next.messages, next.bytes = append(next.messages, m), next.bytes+len(m.Body)+previewOverhead
			}
			if m.Kind == route.Call {
				calls[m.Pair]++
			}
		}
	}
	return shown
}
