package broker

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// Limits on one run of a handler.
const (
	MaxSends = limit.HandlerSends
	// MaxWrittenBytes bounds its keys, values and logs together.
	MaxWrittenBytes = limit.HandlerBytes
	// maxOneLogBytes leaves room for the rest of a response, which gRPC bounds at 4 MiB.
	maxOneLogBytes = MaxWrittenBytes - 1<<10
	// maxErrorBytes fits any peer's terms.
	maxErrorBytes = limit.LeastPayloadBytes
)

// handlerContext implements contract.Context. It holds a run's effects back until the run has
// succeeded, so no handler ever sees the broker half way through a step.
type handlerContext struct {
	block   *Block
	service string
	// queued is set when the run is queued work and not part of a transaction.
	queued bool
	// stepping is the pair whose head the queued work is for, and running the name of its handler.
	stepping *pair
	running  string
	// index, mark and deadlineMs are those of the call which the queued work is for.
	index      uint64
	mark       mark
	deadlineMs int64
	// aside names a run that is for no pair's head and no app's call. Its calls have asideParent.
	aside       Run
	asideParent []byte
	// mayDefer is set for the Execute of a long call, and defers once that has asked to.
	mayDefer, defers bool
	// callBytes is the size of the call that an Execute is for.
	callBytes uint64
	insistence

	writes []write
	// latest finds the last write to a key, once there are over fewWrites.
	latest  map[string]int
	written int
	sends   []send
	endings []*ending
	timers  []timer
	// attachments are those of an Execute's result.
	attachments document.Refs
	// sentBytes leaves out the app's own call, which its transaction has paid for.
	sentBytes int
	// logsFrom and keysFrom are the block's logs and broker keys before the run.
	logsFrom int
	keysFrom uint64
	// inBroker is left set by a panic in the broker or the store, even if the contract recovers it.
	inBroker bool
}

type write struct {
	key   string
	value []byte
}

// failure is how a handler failed.
type failure struct {
	text                           string
	notReady, notPending, panicked bool
}

// open starts a run, which ends with commit or discard.
func (b *Block) open(service string, queued bool) *handlerContext {
	h := &b.handler
	h.service, h.queued, h.mark, h.deadlineMs = service, queued, mark{}, 0
	h.aside.Handler, h.mayDefer, h.defers = "", false, false
	h.begin()
	return h
}

// begin forgets what the last run did.
func (h *handlerContext) begin() {
	h.logsFrom, h.keysFrom = len(h.block.events.Logs), h.block.brokerKeys
	h.writes, h.sends, h.written, h.sentBytes = h.writes[:0], h.sends[:0], 0, 0
	h.latest, h.endings, h.timers, h.attachments, h.insistence = nil, nil, nil, nil, insistence{}
}

// openAside is open for an Abandon, an Invoke or a Timer.
func (b *Block) openAside(run Run, queued bool) *handlerContext {
	h := b.open(run.Service, queued)
	h.aside, h.asideParent = run, nil
	h.aside.Height = b.env.Height
	return h
}

func (h *handlerContext) isAside() bool { return h.aside.Handler != "" }

// inBrokerDo runs the broker's own code for a handler. A panic there must leave inBroker set.
func (h *handlerContext) inBrokerDo(work func()) {
	before := h.inBroker
	h.inBroker = true
	h.tellReading(before)
	work()
	h.tellReading(before)
	h.inBroker = before
}

func (h *handlerContext) tellReading(nested bool) {
	if watcher := h.block.broker.watcher; watcher != nil && !nested {
		watcher.Reading()
	}
}

// lend copies bytes for one run. The original is what gets sealed, retried and proven, and a handler
// that decoded or sorted it in place would change that.
func (h *handlerContext) lend(original []byte) []byte {
	if len(original) == 0 {
		return original
	}
	b := h.block
	b.lent = append(b.lent[:0], original...)
	return slices.Clip(b.lent)
}

// guard runs contract code, and returns nil if it succeeded. word makes a failure's text, and panicked gets what that
// leaves out.
func guard(inBroker *bool, word func(string) string, handler func() error, panicked func(cause any)) (failed *failure) {
	defer func() {
		cause := recover()
		if *inBroker {
			if cause == nil {
				cause = kv.Failure{Err: errors.New("a contract recovered from a failure of the ledger")}
			}
			panic(cause)
		}
		if cause != nil {
			panicked(cause)
			failed = &failure{text: word(codePanic + ": " + abi.Describe(cause)), panicked: true}
		}
	}()
	if err := handler(); err != nil {
		return &failure{
			text: word(err.Error()), notReady: errors.Is(err, contract.ErrNotReady),
			notPending: errors.Is(err, contract.ErrNotPending),
		}
	}
	return nil
}

// run commits the handler's effects if it succeeds, and discards them if not.
func (h *handlerContext) run(handler func() error) *failure {
	h.beginTrace()
	failed := h.watched(handler)
	if failed != nil {
		h.discard()
	} else {
		h.commit()
	}
	h.noteEffects(failed)
	if afterRun := h.block.env.AfterRun; afterRun != nil {
		afterRun(failed == nil)
	}
	return failed
}

func (h *handlerContext) commit() {
	b := h.block
	// An engine's digest may follow the order of writes, and a handler that ranges over a map must not change that.
	if len(h.writes) > 1 {
		slices.SortStableFunc(h.writes, func(a, b write) int { return strings.Compare(a.key, b.key) })
	}
	// Logs stay in their block, and count toward its bytes in full.
	logged := len(b.events.Logs) - h.logsFrom
	if size := logged + b.writing.count(h, max(0, h.written-logged)); !h.queued {
		b.sendsWrote += size + h.sentBytes
	} else {
		b.produced += size
	}
	for _, w := range h.writes {
		if key := b.keys.named(tagApp, h.service, w.key); len(w.value) == 0 {
			b.store.Delete(key)
		} else {
			b.store.Set(key, w.value)
		}
	}
	for i := range h.sends {
		b.save(&h.sends[i])
	}
	for _, e := range h.endings {
		b.takeCompletion(e, h.queued)
		b.stats.Steps++
	}
	for i := range h.timers {
		b.setTimer(h.service, &h.timers[i], h.timers[i].dueMs)
	}
}

func (h *handlerContext) discard() {
	b := h.block
	for i := range h.sends {
		b.unreserve(&h.sends[i])
	}
	b.events.Logs, b.brokerKeys = b.events.Logs[:h.logsFrom], h.keysFrom
}

func (h *handlerContext) Now() time.Time { return time.UnixMilli(h.block.nowMs).UTC() }

func (h *handlerContext) Height() uint64 { return h.block.env.Height }

func (h *handlerContext) Get(key string) []byte {
	if at, found := h.lastWrite(key); found {
		return bytes.Clone(h.writes[at].value)
	}
	h.tellReading(h.inBroker)
	value := h.block.appValue(&h.inBroker, h.service, key)
	h.tellReading(h.inBroker)
	return value
}

// fewWrites are quicker to search than to index.
const fewWrites = 8

func (h *handlerContext) lastWrite(key string) (at int, found bool) {
	if h.latest != nil {
		at, found = h.latest[key]
		return at, found
	}
	for at := range slices.Backward(h.writes) {
		if h.writes[at].key == key {
			return at, true
		}
	}
	return 0, false
}

func (s *state) appValue(inBroker *bool, service, key string) []byte {
	before := *inBroker
	*inBroker = true
	value := s.reader.Get(s.keys.named(tagApp, service, key))
	*inBroker = before
	if value == nil {
		return nil
	}
	return s.arena.clone(value)
}

func (h *handlerContext) Set(key string, value []byte) {
	h.charge(len(key) + len(value))
	kept := write{key: key}
	if len(value) > 0 {
		kept.value = h.block.arena.clone(value)
	}
	h.writes = append(h.writes, kept)
	if h.latest != nil {
		h.latest[key] = len(h.writes) - 1
	} else if len(h.writes) > fewWrites {
		h.latest = map[string]int{}
		for at, w := range h.writes {
			h.latest[w.key] = at
		}
	}
}

func (h *handlerContext) Delete(key string) { h.Set(key, nil) }

func (h *handlerContext) Log(data []byte) {
	if len(data) > maxOneLogBytes {
		panic(codeWritesTooLarge)
	}
	h.charge(len(data))
	log := event.Log{Service: h.service, Data: data}
	h.block.events.Logs = log.AppendTo(h.block.events.Logs)
}

func (h *handlerContext) charge(size int) {
	h.written += size + 1
	if h.written > MaxWrittenBytes {
		panic(codeWritesTooLarge)
	}
}

func (h *handlerContext) Send(request contract.Request) (contract.Call, error) {
	if len(h.sends)+len(h.endings)+max(1, len(request.Legs)) > MaxSends {
		return contract.Call{}, errors.New(codeTooManySends)
	}
	op := txn.Op{
		Kind: txn.Send, Service: h.service, Key: "unset", Peer: request.To, Lane: request.Lane,
		Timeout: request.Timeout, Body: bytes.Clone(request.Payload), Long: request.Long, Terms: request.Terms,
	}
	if len(request.Legs) > 0 {
		if request.To != (contract.Address{}) || request.Lane != 0 || len(request.Payload) > 0 {
			return contract.Call{}, errors.New(codeInvalidRequest)
		}
		op.SetLegs(request.Legs)
	}
	b := h.block
	if op.PayloadBytes() > limit.PayloadBytes {
		return contract.Call{}, errors.New(codePayloadTooLarge)
	}
	if err := h.attachTo(&op, &request); err != nil {
		return contract.Call{}, err
	}
	if op.Validate() != nil {
		return contract.Call{}, errors.New(codeInvalidRequest)
	}
	op.Key = txn.BrokerKeyPrefix + strconv.FormatUint(b.env.Height, 10) + "." + strconv.FormatUint(b.brokerKeys, 10)
	op.Digest = op.ContentDigest()

	var call contract.Call
	var refusal event.Result
	var busy bool
	h.inBrokerDo(func() {
		t := b.targetOf(&op)
		call, refusal = h.reserve(&op, t)
		busy = refusal.Code == event.Full && !h.metUnheard && b.waitsForList(t) && h.mustNotWait(t.pair)
	})
	if busy {
		return contract.Call{}, contract.ErrBusy
	}
	if refusal.Code.Refusal() {
		return contract.Call{}, sendError(refusal)
	}
	b.brokerKeys++
	h.sentBytes += len(op.Body) + len(op.Terms)
	call.Payload = request.Payload
	return call, nil
}
