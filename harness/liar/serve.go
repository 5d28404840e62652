package liar

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/sim/v1/simv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// lookEvery is how often a withheld answer is considered again.
	lookEvery = 20 * time.Millisecond
	// longestDelay keeps a late answer within the time for which a client waits before it asks another node.
	longestDelay = 600 * time.Millisecond
)

// refusals are the codes by which a node says that no other would answer differently.
var refusals = []connect.Code{
	connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodePermissionDenied, connect.CodeUnauthenticated,
	connect.CodeResourceExhausted, connect.CodeFailedPrecondition, connect.CodeOutOfRange, connect.CodeDataLoss,
	connect.CodeUnimplemented,
}

// serve stands before all of a node's services but the controls, which are the harness's own.
func (l *Liar) serve(honest *connect.Server) *connect.Server {
	services := connect.NewServer()
	services.Register(connect.Method{Spec: controlSpec, Handler: l.control})
	handle := func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		info, _ := connect.CallInfoForServerContext(ctx)
		if strings.Contains(spec.Procedure, simv1connect.ControlServiceName) {
			return honest.Call(ctx, spec.Procedure, info, stream)
		}
		c := &call{ServerStream: stream, liar: l}
		c.caller, _ = rpcserver.Caller(ctx)
		c.ctx, c.end = context.WithCancel(ctx)
		defer c.end()
		defer l.track(c)()
		err := honest.Call(c.ctx, spec.Procedure, info, c)
		if refusal := c.refusal.Load(); refusal != nil {
			return *refusal
		}
		return err
	}
	for spec := range honest.Specs() {
		services.Register(connect.Method{Spec: spec, Handler: handle})
	}
	return services
}

func (l *Liar) track(c *call) (forget func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open[c] = struct{}{}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.open, c)
	}
}

// call is one request or stream, between the node's handler and its caller.
type call struct {
	connect.ServerStream
	liar    *Liar
	caller  identity.PublicKey
	ctx     context.Context
	end     context.CancelFunc
	refusal atomic.Pointer[error]
	// followed counts the bytes of blocks that it has carried.
	followed atomic.Int64
	// session is that of a Submit.
	session txn.Session
	// sending orders a stream's answers with those that the liar makes up.
	sending sync.Mutex
}

// Receive may drop what a caller brings.
func (c *call) Receive(message any) error {
	if err := c.ServerStream.Receive(message); err != nil {
		return err
	}
	turn := c.liar.turnWith(c.caller)
	if !turn.drops {
		return nil
	}
	switch request := message.(type) {
	case *ledgerv1.SubmitRequest:
		c.dropBatches(request)
	case *ledgerv1.CarryRequest:
		return c.dropDeliveries(request, turn.way)
	}
	return nil
}

// Send changes a copy of the answer, since the node shares parts of it.
func (c *call) Send(message any) error {
	truth := message.(proto.Message)
	if _, isBlock := truth.(*ledgerv1.FollowResponse); isBlock {
		c.followed.Add(int64(proto.Size(truth)))
	}
	turn, answer := c.liar.turnWith(c.caller), truth
	if _, submitted := truth.(*ledgerv1.SubmitResponse); submitted && !turn.drops && turn.way != Mislead {
		return c.send(truth)
	}
	switch turn.way {
	case Forge:
		answer = proto.Clone(truth)
		forge(answer.ProtoReflect())
	case Mislead:
		answer = proto.Clone(truth)
		c.mislead(answer)
	case Withhold:
		answer = c.withhold(truth)
	case Delay:
		c.delay(truth, turn.lag)
	case Refuse:
		c.liar.count(Refuse)
		var refusal error = connect.NewError(refusals[rand.N(len(refusals))], "so says the liar")
		c.refusal.Store(&refusal)
		c.end()
		return refusal
	}
	if answer != truth && !proto.Equal(answer, truth) {
		c.liar.count(turn.way)
	}
	return c.send(answer)
}

func (c *call) send(answer proto.Message) error {
	c.sending.Lock()
	defer c.sending.Unlock()
	if err := c.ctx.Err(); err != nil && c.liar.lying() {
		return err
	}
	return c.ServerStream.Send(answer)
}

// withhold keeps an answer back until the liar takes another way, or returns what is left of it at once.
func (c *call) withhold(truth proto.Message) proto.Message {
	switch truth := truth.(type) {
	case *ledgerv1.InfoResponse:
		return truth
	case *ledgerv1.CarryResponse:
		return &ledgerv1.CarryResponse{Echo: truth.Echo, CutsInUs: truth.CutsInUs}
	}
	c.liar.count(Withhold)
	for c.liar.turnWith(c.caller).way == Withhold && wake.Sleep(c.ctx, lookEvery) {
		continue
	}
	return truth
}

func (c *call) delay(truth proto.Message, lag time.Duration) {
	wait := min(lag, longestDelay)
	switch truth := truth.(type) {
	case *ledgerv1.InfoResponse:
		return
	case *ledgerv1.FollowResponse:
		wait = time.Until(time.UnixMicro(truth.GetBlock().GetCutUnixUs()).Add(lag))
	}
	if wait > 0 {
		c.liar.count(Delay)
		wake.Sleep(c.ctx, wait)
	}
}
