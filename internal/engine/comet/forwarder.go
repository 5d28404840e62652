package comet

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	gogotypes "github.com/cosmos/gogoproto/types"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/codec"
	"tidewater.example/ferry/internal/host"
)

const (
	forwardChannel = 0x71
	// maxQueuedBytes bounds what waits for one peer. Past it, the peer is owed the whole mempool instead.
	maxQueuedBytes = 32 << 20
	// maxCarrierBytes holds a relay's name with its length.
	maxCarrierBytes = 128
)

// forwarded is a transaction with the name of the relay that brought it, if one did.
type forwarded struct {
	carrier string
	raw     []byte
}

// forwarder sends each transaction that a client gives this node straight to every other node,
// so that whoever proposes next has it.
//
// Mempools admit only in order, so a node that missed one transaction would refuse the rest of its
// session or route for as long as they kept coming. It therefore asks the sender, with an empty
// message, for its whole mempool.
type forwarder struct {
	p2p.BaseReactor
	host *host.Host
	// interval is the least time between two requests to one peer, and between two answers.
	interval time.Duration
	maxBytes int
	// open is false while this node's state is too old to judge transactions.
	open     atomic.Bool
	sessions sessions[*outbox]
}

// outbox is what one peer is owed.
type outbox struct {
	peer p2p.Peer
	wake signal

	mu          sync.Mutex
	queue       []forwarded
	bytes       int
	ask, resend bool
}

func (o *outbox) change(edit func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	edit()
	o.wake.raise()
}

func (f *forwarder) GetChannels() []*p2p.ChannelDescriptor {
	return []*p2p.ChannelDescriptor{{
		ID: forwardChannel, Priority: 5, SendQueueCapacity: 4,
		RecvMessageCapacity: f.maxBytes + maxCarrierBytes, MessageType: &gogotypes.BytesValue{},
	}}
}

// InitPeer, unlike AddPeer, comes before the peer's first message.
func (f *forwarder) InitPeer(peer p2p.Peer) p2p.Peer {
	peer.Set(outboxKey, &outbox{peer: peer, wake: newSignal(), resend: true})
	return peer
}

const outboxKey = "ferry.outbox"

func (f *forwarder) AddPeer(peer p2p.Peer) {
	box := peer.Get(outboxKey).(*outbox)
	f.sessions.start(peer, box, func(ctx context.Context) { f.drain(ctx, box) })
}

// forward never blocks.
func (f *forwarder) forward(raw []byte, carrier string) {
	tx := forwarded{carrier, raw}
	f.sessions.each(func(box *outbox) {
		box.change(func() {
			if box.bytes += len(tx.raw); box.bytes > maxQueuedBytes {
				box.queue, box.bytes, box.resend = nil, 0, true
			} else {
				box.queue = append(box.queue, tx)
			}
		})
	})
}

// setOpen says whether to take peers' transactions. On opening it asks for those that it let pass.
func (f *forwarder) setOpen(open bool) {
	if was := f.open.Swap(open); open && !was {
		f.sessions.each(func(box *outbox) { box.change(func() { box.ask = true }) })
	}
}

func (f *forwarder) Receive(envelope p2p.Envelope) {
	box, message := envelope.Src.Get(outboxKey).(*outbox), envelope.Message.(*gogotypes.BytesValue).Value
	if len(message) == 0 {
		box.change(func() { box.resend = true })
		return
	}
	if !f.open.Load() {
		return
	}
	r := codec.NewReader(message)
	carrier := string(r.Bytes())
	if admission, _ := f.host.Offer(r.Rest(), carrier); admission == ledgerv1.Admission_ADMISSION_GAP {
		box.change(func() { box.ask = true })
	}
}

func (f *forwarder) drain(ctx context.Context, box *outbox) {
	// rested is nil, or fires when a request or an answer is next allowed.
	var rested <-chan time.Time
	for {
		var ask, resend bool
		box.mu.Lock()
		queue := box.queue
		box.queue, box.bytes = nil, 0
		if rested == nil {
			ask, resend, box.ask, box.resend = box.ask, box.resend, false, false
		}
		box.mu.Unlock()

		if ask || resend {
			rested = time.After(f.interval)
		}
		if resend {
			queue = nil // the mempool has whatever of it still matters
			for _, tx := range f.host.Pending() {
				queue = append(queue, forwarded{raw: tx.Raw})
			}
		}
		// A send fails only after ten seconds, by when the pings have ended the connection.
		if ask {
			box.peer.Send(p2p.Envelope{ChannelID: forwardChannel, Message: &gogotypes.BytesValue{}})
		}
		for _, tx := range queue {
			message := append(codec.AppendBytes(make([]byte, 0, maxCarrierBytes+len(tx.raw)), tx.carrier), tx.raw...)
			if !box.peer.Send(p2p.Envelope{ChannelID: forwardChannel, Message: &gogotypes.BytesValue{Value: message}}) {
				break
			}
		}
		select {
		case <-box.wake:
		case <-rested:
			rested = nil
		case <-ctx.Done():
			return
		}
	}
}
