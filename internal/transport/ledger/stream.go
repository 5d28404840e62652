package ledger

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	firstRetry = 5 * time.Millisecond
	lastRetry  = 250 * time.Millisecond
	// uploadBytes may take a slow link longer than a node is given to answer.
	uploadBytes = 64 << 10
)

// A lease ties one stream to the node on which it was opened.
type lease struct {
	client *Client
	stay   *stay
	caller context.Context
	// ctx ends with the caller's, with the stay, or at release.
	ctx     context.Context
	release func()
}

func (c *Client) lease(caller context.Context) *lease {
	stay := c.stay.Load()
	ctx, cancel := context.WithCancel(caller)
	untie := context.AfterFunc(stay.ctx, cancel)
	c.streams.Add(1)
	wake.Raise(c.opened)
	return &lease{c, stay, caller, ctx, sync.OnceFunc(func() {
		untie()
		cancel()
		c.streams.Add(-1)
	})}
}

func (l *lease) service() service { return l.client.nodes[l.stay.index].service }

func (l *lease) link() *mux.Transport { return l.client.nodes[l.stay.index].link.Mux }

// failed leaves the node if err is its fault, and returns the error for the caller.
func (l *lease) failed(err error) error {
	switch {
	case l.caller.Err() != nil:
	case Refusal(err):
		// It may be a liar's.
		if l.client.Witnesses() > 1 {
			l.client.leave(l.stay, err)
		}
	case l.stay.ctx.Err() != nil:
		err = connect.NewError(connect.CodeUnavailable, "the client has left this node")
	case l.ctx.Err() == nil && len(l.client.nodes) > 1:
		l.client.moveTo(l.stay, l.client.successors(l.stay.index)[0], err)
	}
	return l.client.wrap(err)
}

// Carry is a relay's stream to one node. One goroutine may send while another receives. After an
// error from Receive, close it, open another, and send the watches again.
type Carry struct {
	lease  *lease
	stream ledgerv1connect.LedgerServiceCarryClientStream
	// upload is the echo of the last large request.
	upload atomic.Uint64

	mu sync.Mutex
	// echoes are those that the node owes, oldest first. unechoed counts the bytes since the last was asked for.
	echoes   []echo
	unechoed int
}

type echo struct {
	number uint64
	done   func(answered bool)
}

// Carry opens a relay's stream. A refusal shows at the first Receive.
func (c *Client) Carry(ctx context.Context) (*Carry, error) {
	lease := c.lease(ctx)
	defer lease.link().Await(0)(false)
	stream, err := lease.service().Carry(lease.ctx)
	if err != nil {
		defer lease.release()
		return nil, lease.failed(err)
	}
	return &Carry{lease: lease, stream: stream}, nil
}

// Send blocks while the node does not read. If the stream has ended it returns io.EOF, and Receive
// returns the reason.
func (s *Carry) Send(request *ledgerv1.CarryRequest) error {
	size := proto.Size(request)
	if len(request.GetDeliveries()) > 0 {
		s.lease.client.keepHeirWarm(s.lease.stay.index)
	}
	if request.GetEcho() != 0 && size >= uploadBytes {
		s.upload.Store(request.GetEcho())
		s.lease.client.uploading.Store(true)
	}
	s.mu.Lock()
	if s.unechoed += size; request.GetEcho() != 0 && !request.GetTacit() && s.lease.ctx.Err() == nil {
		s.echoes, s.unechoed = append(s.echoes, echo{request.GetEcho(), s.lease.link().Await(s.unechoed)}), 0
	}
	s.mu.Unlock()
	return s.stream.Send(request)
}

// settle ends the waits for the echoes up to one.
func (s *Carry) settle(last uint64, answered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; len(s.echoes) > 0 && s.echoes[0].number <= last; s.echoes = s.echoes[1:] {
		s.echoes[0].done(answered)
	}
}

// Receive returns the next heads and cursors.
func (s *Carry) Receive() (*ledgerv1.CarryResponse, error) {
	response, err := s.stream.Receive()
	if err != nil {
		return nil, s.lease.failed(err)
	}
	s.lease.client.heard.Store(true)
	s.settle(response.GetEcho(), true)
	if response.GetEcho() >= s.upload.Load() {
		s.lease.client.uploading.Store(false)
	}
	return response, nil
}

// Moved counts the bytes that have crossed the stream's connection, for other requests too.
func (s *Carry) Moved() int64 { return s.lease.link().Moved() }

// Midway reports whether a message is coming on that connection.
func (s *Carry) Midway() bool { return s.lease.link().Midway() }

// Close ends the stream, and unblocks Send and Receive.
func (s *Carry) Close() {
	// The rest of that message would take a slow link from the next node.
	if s.lease.stay.ctx.Err() != nil && s.Midway() {
		s.lease.link().HangUp()
	}
	s.lease.release()
	s.settle(math.MaxUint64, false)
	_ = s.stream.Close()
}
