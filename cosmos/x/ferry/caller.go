package ferry

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

// The events with which a block ends for each call from [Caller.Send]. Both have the attributes "service"
// and "key". The first also has "index", and the second "reason".
const (
	EventSaved   = "ferry_call_saved"
	EventRefused = "ferry_call_refused"
)

// attachingRules are the first under which a request with attachments is refused. Earlier ones drop those.
const attachingRules = 8

// A Caller makes calls as the services of one contract.
type Caller struct {
	keeper   *Keeper
	contract string
}

// Send asks for a call at the end of this block, and returns its key. It is for a transaction, a begin
// blocker, or an end blocker that runs before Ferry's. A handler uses [Broker] instead.
//
// The call is not saved yet, so leave its escrow to Handlers.Send. The block may still refuse it, as when
// its window is full (R8). That leaves no trace but EventRefused. Only a handler's request can have attachments.
func (c Caller) Send(ctx sdk.Context, service string, request contract.Request) (key string, err error) {
	if Broker(ctx) != nil {
		return "", errors.New("a handler makes its calls with ferry.Broker(ctx).Send")
	}
	s, q := c.keeper.state(ctx), c.keeper.queue(ctx)
	// A simulation runs beside the block, and may see its marks.
	if ctx.ExecMode() == sdk.ExecModeFinalize && q.Has([]byte(endedKey)) {
		return "", errors.New("this block's calls have been made; put the module's end blocker before Ferry's")
	}
	params, err := s.params()
	if err != nil {
		return "", err
	}
	registered := c.keeper.broker(params).View(brokerReader{s}).Registry()
	if own := registered.Service(service); own == nil || own.Contract != c.contract {
		return "", ErrInvalid.Wrapf("the ledger has no service %.80q with contract %s", service, c.contract)
	}
	attaches := func(leg contract.Leg) bool { return len(leg.Attachments) > 0 }
	if registered.InForce().Rules >= attachingRules &&
		(len(request.Attachments) > 0 || slices.ContainsFunc(request.Legs, attaches)) {
		return "", ErrInvalid.Wrap("only a handler can attach documents, with ferry.Broker(ctx).Send")
	}
	op, legs := broker.Op{Peer: request.To, Lane: request.Lane, Body: request.Payload, Long: request.Long}, request.Legs
	switch {
	case len(legs) == 0:
		legs = []contract.Leg{{To: request.To}}
	case request.To != contract.Address{} || request.Lane != 0 || len(request.Payload) > 0:
		return "", ErrInvalid.Wrap("a request with legs has no To, Lane or Payload of its own")
	default:
		op.SetLegs(legs)
	}
	for _, leg := range legs {
		if registered.Peer(leg.To.Ledger) == nil {
			return "", ErrInvalid.Wrapf("%.80q is not a peer of %s", leg.To.Ledger, params.Ledger)
		}
	}
	call := &modulev1.Call{
		Service: service, Key: newKey(c.keeper.atLedgerTime(ctx), s, q),
		ToLedger: op.Peer.Ledger, ToService: op.Peer.Service, Long: op.Long, Deal: op.Deal,
		Lane: uint32(op.Lane), TimeoutMs: request.Timeout.Milliseconds(), Payload: op.Body, Terms: request.Terms,
	}
	op = opOf(call)
	if err := op.Validate(); err != nil {
		return "", ErrInvalid.Wrap(err.Error())
	}
	encoded, err := call.Marshal()
	if err != nil {
		return "", err
	}
	ctx.GasMeter().ConsumeGas(uint64(len(legs))*params.StepGas+BytesGas(len(encoded)), ModuleName)
	if err := q.reserve(params, len(legs), len(encoded)); err != nil {
		return "", err
	}
	q.push(callList, encoded)
	return call.Key, nil
}

// newKey returns a dated key (R7). Its hash covers the ledger's secret, so that no app can take the key first by
// chance.
func newKey(ctx sdk.Context, s state, q queue) string {
	place := slices.Concat(numbered("", s.head().Blocks), numbered("", q.number(callList)))
	hash := sha256.Sum256(append(place, s.Get([]byte(seedKey))...))
	return fmt.Sprintf("%s%d.%x", broker.DatedKeyPrefix, ctx.BlockTime().Unix(), hash[:12])
}

func opOf(call *modulev1.Call) broker.Op {
	return broker.Op{
		Kind: broker.SendOp, Service: call.Service, Key: call.Key, Lane: uint8(call.Lane), Body: call.Payload,
		Peer:    contract.Address{Ledger: call.ToLedger, Service: call.ToService},
		Timeout: time.Duration(call.TimeoutMs) * time.Millisecond, Long: call.Long, Deal: call.Deal, Terms: call.Terms,
	}
}

func (r *runner) sendCalls(block *broker.Block, q queue) error {
	r.fromModule = true
	defer func() { r.fromModule = false }()
	for encoded := range q.items(callList) {
		var call modulev1.Call
		if err := call.Unmarshal(encoded); err != nil {
			return err
		}
		result, err := block.Send(opOf(&call))
		if err != nil {
			result.Detail = err.Error()
		}
		kind, detail := EventRefused, sdk.NewAttribute("reason", result.Detail)
		if result.Code == broker.Saved {
			kind, detail = EventSaved, sdk.NewAttribute("index", strconv.FormatUint(result.Index, 10))
		}
		r.ctx.EventManager().EmitEvent(sdk.NewEvent(kind, sdk.NewAttribute("service", call.Service),
			sdk.NewAttribute("key", call.Key), detail))
	}
	return nil
}
