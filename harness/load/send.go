package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/transport/failover"
	"tidewater.example/ferry/internal/transport/pace"
)

const (
	// longestSleep bounds how late a resend is when no call is due.
	longestSleep = 50 * time.Millisecond
	// unknownDelay keeps a gateway that answers "unknown" at once from being asked in a tight loop.
	unknownDelay = 100 * time.Millisecond
)

// sender is what outlives a call stream.
type sender struct {
	// next is the first call that was never sent.
	next    uint32
	resends queue
	// heldUs is the time until which that call is held on purpose, or zero.
	heldUs       int64
	longestWrite time.Duration

	// The request and its parts are reused from batch to batch.
	request  ferryv1.CallStreamRequest
	calls    []*ferryv1.Call
	payloads []byte
}

// attempt is one send of a call on the present stream.
type attempt struct {
	sentUs   int64
	number   uint32
	answered bool
}

// flight is a stream's attempts, from the first without an answer.
type flight struct {
	mu sync.Mutex
	// base is the stream position of attempts[0], and timed the first position whose silence is not yet judged.
	base, timed uint64
	attempts    []attempt
	// pace has its own lock.
	pace pace.Stream
}

// send serves one call stream until it breaks. Attempts that it leaves unanswered are made again on the next.
func (d *Driver) send(ctx context.Context, visit *failover.Visit, opened func()) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	stream, err := visit.CallStream(ctx)
	if err != nil {
		return err
	}
	defer stream.Close()
	if _, err := stream.Receive(); err != nil {
		return err
	}
	if _, err := d.keys.maker.NewKey(ctx); err != nil {
		return err
	}
	opened()
	var inFlight flight
	var answers sync.WaitGroup
	answers.Go(func() { stop(d.readAnswers(stream, &inFlight)) })
	stop(d.pace(ctx, visit, stream, &inFlight))
	answers.Wait()
	for _, attempt := range inFlight.attempts {
		if !attempt.answered {
			d.sender.resends.push(attempt.number, 0)
		}
	}
	return context.Cause(ctx)
}

// pace sends what is due, batch after batch.
func (d *Driver) pace(
	ctx context.Context, visit *failover.Visit, stream ferryv1connect.GatewayServiceCallStreamClientStream,
	inFlight *flight,
) error {
	openedUs := time.Now().UnixMicro()
	select {
	case <-d.started:
	case <-ctx.Done():
		return ctx.Err()
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	s := &d.sender
	s.heldUs = 0
	for hold := d.Plan.Clients.Hold == nil || *d.Plan.Clients.Hold; ; {
		d.fill(inFlight, time.Now().UnixMicro(), openedUs)
		if len(s.request.Calls) > 0 {
			began := time.Now()
			s.request.WantPlan = hold && inFlight.pace.Ask(began)
			visit.Busy()
			if err := stream.Send(&s.request); err != nil {
				return err
			}
			s.longestWrite = max(s.longestWrite, time.Since(began))
		}
		if s.full() {
			continue
		}
		timer.Reset(d.untilNextBatch(&inFlight.pace))
		select {
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// untilNextBatch holds the next call as the Go client would: for as long as the gateway's plan allows, or
// until a whole batch is due. With no plan it waits for the call's tick.
func (d *Driver) untilNextBatch(paced *pace.Stream) time.Duration {
	s := &d.sender
	if s.next == d.Calls.Len() {
		return longestSleep
	}
	due := time.UnixMicro(d.Calls.Call(s.next).ScheduledUs)
	hold, known := paced.Hold(due)
	if !known {
		s.heldUs = 0
		return min(longestSleep, time.Until(due.Truncate(d.Tick).Add(d.Tick)))
	}
	s.heldUs = due.Add(hold).UnixMicro()
	for next, bytes := s.next, 0; next < d.Calls.Len() && d.Calls.Call(next).ScheduledUs < s.heldUs; next++ {
		call := d.Calls.Call(next)
		if bytes += int(call.Spec.PayloadBytes); next+1-s.next >= pace.FullCalls || bytes >= pace.FullBytes {
			s.heldUs = call.ScheduledUs
		}
	}
	return min(longestSleep, time.Until(time.UnixMicro(s.heldUs)))
}

// fill builds the next request: resends first, then calls that have fallen due.
func (d *Driver) fill(inFlight *flight, nowUs, openedUs int64) {
	s := &d.sender
	s.request.Calls, s.payloads = s.request.Calls[:0], s.payloads[:0]
	inFlight.mu.Lock()
	defer inFlight.mu.Unlock()
	d.findSilences(inFlight, nowUs)
	for !s.full() {
		number, ok := s.resends.pop(nowUs)
		if !ok {
			break
		}
		key := d.keys.get(number) // It comes first: a key is forgotten only once its call is resolved.
		switch call, _ := d.Calls.Get(d.id(number)); {
		case call.Index != 0 || call.Resolved():
		case call.Refusals > 0:
			d.doubts.push(number, 0) // A refusal is not retried.
		default:
			d.again(inFlight, number, key, nowUs)
			d.counts.resent.Add(1)
		}
	}
	for !s.full() {
		number, ok := d.uploaded.pop(nowUs)
		if !ok {
			break
		}
		d.first(inFlight, number, nowUs)
	}
	first := s.next
	for ; nowUs >= s.heldUs && s.next < d.Calls.Len() && !s.full(); s.next++ {
		scheduledUs := d.Calls.Call(s.next).ScheduledUs
		if scheduledUs > nowUs {
			break
		}
		if scheduledUs >= openedUs { // Waiting for a gateway to come back is not the generator's lateness.
			d.lateness.add(nowUs - max(scheduledUs, s.heldUs))
		}
		if d.documents[s.next] == nil {
			d.first(inFlight, s.next, nowUs)
		}
	}
	d.counts.sent.Add(int64(s.next - first))
}

// findSilences queues a resend for each attempt that has gone unanswered for too long.
func (d *Driver) findSilences(f *flight, nowUs int64) {
	patienceUs := scenario.Seconds(d.Plan.Clients.RetryAfterS).Microseconds()
	if patienceUs == 0 {
		return
	}
	for f.timed = max(f.timed, f.base); f.timed-f.base < uint64(len(f.attempts)); f.timed++ {
		attempt := f.attempts[f.timed-f.base]
		if attempt.sentUs+patienceUs > nowUs {
			return
		}
		if !attempt.answered {
			d.sender.resends.push(attempt.number, 0)
		}
	}
}

func (s *sender) full() bool {
	return len(s.request.Calls) >= pace.FullCalls || len(s.payloads) >= pace.FullBytes
}

func (d *Driver) first(inFlight *flight, number uint32, nowUs int64) {
	key := d.newKey(number)
	d.add(inFlight, number, key, nowUs)
	if d.twice[number] {
		d.again(inFlight, number, key, nowUs)
	}
}

func (d *Driver) again(inFlight *flight, number uint32, key string, nowUs int64) {
	d.Calls.Resent(d.id(number))
	d.add(inFlight, number, key, nowUs)
}

// add puts one attempt into the request.
func (d *Driver) add(inFlight *flight, number uint32, key string, nowUs int64) {
	s, call := &d.sender, d.Calls.Call(number)
	if len(s.request.Calls) == len(s.calls) {
		s.calls = append(s.calls, new(ferryv1.Call))
	}
	s.request.Calls = s.calls[:len(s.request.Calls)+1]
	pair, start := d.Plan.Pairs[call.Pair], len(s.payloads)
	s.payloads = app.AppendPayload(s.payloads, d.id(number), call.Spec)
	out := s.request.Calls[len(s.request.Calls)-1]
	out.From, out.To, out.Lane = d.Plan.Services[pair.FromService].Name, d.addresses[pair.To][pair.ToService],
		uint32(pair.Lane)
	out.Key, out.TimeoutMs, out.Payload = key, call.TimeoutMs, s.payloads[start:]
	out.Long, out.Attachments = call.Spec.Behaviour&app.Defer != 0, nil
	if doc := d.documents[number]; doc != nil {
		out.Attachments = []*ferryv1.Attachment{doc.attachment}
	}
	inFlight.attempts = append(inFlight.attempts, attempt{sentUs: nowUs, number: number})
}

func (d *Driver) readAnswers(stream ferryv1connect.GatewayServiceCallStreamClientStream, inFlight *flight) error {
	var numbers []uint32
	for {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		inFlight.pace.Learn(time.Now(), response.Plan)
		if numbers, err = inFlight.land(response.Answers, numbers[:0]); err != nil {
			return err
		}
		for i, answer := range response.Answers {
			d.answered(numbers[i], answer)
		}
	}
}

// land marks attempts as answered, and appends their calls' numbers.
func (f *flight) land(answers []*ferryv1.Answer, numbers []uint32) ([]uint32, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, answer := range answers {
		place := answer.Position - f.base
		if place >= uint64(len(f.attempts)) || f.attempts[place].answered {
			return nil, fmt.Errorf("%w: it answered position %d, which was not waiting", errProtocol, answer.Position)
		}
		f.attempts[place].answered = true
		numbers = append(numbers, f.attempts[place].number)
	}
	for len(f.attempts) > 0 && f.attempts[0].answered {
		f.attempts, f.base = f.attempts[1:], f.base+1
	}
	return numbers, nil
}

func (d *Driver) answered(number uint32, answer *ferryv1.Answer) {
	switch id := d.id(number); {
	case answer.Failure.GetCause() == ferryv1.Cause_CAUSE_FORGOTTEN:
		d.doubts.push(number, time.Now().Add(doubtDelay).UnixMicro())
	case answer.Fate == ferryv1.Fate_FATE_SAVED:
		d.Calls.Saved(id, answer.Index)
		// A route's first document is refused until the ledgers have greeted. The Go client tries again too.
	case answer.Fate == ferryv1.Fate_FATE_REFUSED &&
		(d.documents[number] == nil || answer.Failure.GetRetryAfterMs() == 0):
		cause := answer.Failure.GetCause()
		d.Calls.Refused(id, cause == ferryv1.Cause_CAUSE_BACKPRESSURE || cause == ferryv1.Cause_CAUSE_GATEWAY_FULL)
		d.gateways.NoteRefusal(cause)
		d.counts.refused(answer.Failure)
		if call, _ := d.Calls.Get(id); call.Index == 0 && !call.Resolved() {
			d.doubts.push(number, time.Now().Add(doubtDelay).UnixMicro())
		}
	default:
		d.sender.resends.push(number, time.Now().Add(unknownDelay).UnixMicro())
	}
}
