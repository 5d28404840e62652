package client

import (
	"context"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// maxKeyChecks bounds the look-ups of keys that are in flight.
const maxKeyChecks = 256

// keyUse is what the client knows of a key, apart from the attempts of the call that has it.
type keyUse int

const (
	keyUnchecked keyUse = iota
	// keyUnused means that only this call can be saved under it, and so only in its turn.
	keyUnused
	// keyFoundUnused means the same for the pass of its chain in which it was looked up. A chain may wait for long
	// before the next, and another process may save the key meanwhile.
	keyFoundUnused
	// keyUsed means that it has a call, so this one saves nothing.
	keyUsed
)

type serviceKey struct{ service, key string }

func (p *Pending) serviceKey() serviceKey { return serviceKey{p.call.From, p.call.Key} }

func (p *Pending) keyIsUsed() bool {
	return p.use == keyUsed || p.twin != nil && p.twin.finished && p.twin.err == nil
}

func (p *Pending) keyIsUnused() bool {
	return p.use == keyUnused || p.use == keyFoundUnused && p.checkedInPass == p.chain.passes
}

// keyChecks finds out whether the keys that an app gives its Senders have calls. The pipeline's mutex guards it.
type keyChecks struct {
	// unanswered has the latest unanswered call under each key.
	unanswered map[serviceKey]*Pending
	waiting    []keyCheck
	running    int
	// These number the client's attempts from 1: the last that was sent, the last that a block has answered, and the
	// last that was sent before a call was given up in doubt.
	sent, answered, doubted uint64
}

// keyCheck waits until a block has answered an attempt later than behind. A gateway submits a service's calls in
// order, so the look-up then sees what it still held of an earlier process, or of a call that was given up.
type keyCheck struct {
	call   *Pending
	behind uint64
}

// noteKey takes in a call that has just joined its chain.
func (l *pipeline) noteKey(p *Pending) {
	keys := &l.keys
	p.twin, keys.unanswered[p.serviceKey()] = keys.unanswered[p.serviceKey()], p
	if p.use == keyUnchecked && p.twin == nil && !p.withdrawing && !p.chain.inTurn(len(p.chain.calls)-1) {
		l.wantCheck(p)
		l.startChecks()
	}
}

func (l *pipeline) wantCheck(p *Pending) {
	p.use, p.checkedInPass = keyUnchecked, p.chain.passes
	l.keys.waiting = append(l.keys.waiting, keyCheck{p, l.keys.doubted})
}

// recheck looks keys up again, if the chain's next call waits behind one that was found unused in an earlier pass.
func (l *pipeline) recheck(c *chain) {
	outdated := func(i int) bool { return c.calls[i].use == keyFoundUnused && !c.calls[i].keyIsUnused() }
	if c.next == 0 || !c.allows(c.next) || !outdated(c.next-1) {
		return
	}
	for i := c.next - 1; i < c.next+maxKeyChecks && c.allows(i); i++ {
		if outdated(i) {
			l.wantCheck(c.calls[i])
		}
	}
	l.startChecks()
}

// forgetKey is for a call that has its answer.
func (l *pipeline) forgetKey(p *Pending) {
	keys := &l.keys
	if p.err != nil && p.attempts > 0 && p.open > 0 {
		keys.doubted = keys.sent
	}
	if keys.unanswered[p.serviceKey()] == p {
		delete(keys.unanswered, p.serviceKey())
		if p.twin != nil && !p.twin.finished {
			keys.unanswered[p.serviceKey()] = p.twin
		}
	}
	p.twin = nil
}

func (l *pipeline) startChecks() {
	keys := &l.keys
	for !l.closed && keys.running < maxKeyChecks && len(keys.waiting) > 0 {
		next := keys.waiting[0]
		if !next.call.finished && keys.answered <= next.behind {
			return
		}
		keys.waiting[0], keys.waiting = keyCheck{}, keys.waiting[1:]
		if !next.call.finished {
			keys.running++
			l.client.tasks.Go(func() { l.checkKey(next.call) })
		}
	}
}

// checkKey may learn nothing. The call's follower then waits for the answers to the calls before.
func (l *pipeline) checkKey(p *Pending) {
	ctx, cancel := context.WithTimeout(l.client.ctx, l.client.patience)
	defer cancel()
	status, err := l.client.Lookup(ctx, p.call.From, p.call.Key)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch stage := status.GetStage(); {
	case stage == ferryv1.Stage_STAGE_NOT_FOUND, stage == ferryv1.Stage_STAGE_WITHDRAWN:
		p.use = keyFoundUnused
	case status.GetIndex() > 0, hasCause(err, ferryv1.Cause_CAUSE_HISTORY_LOST):
		p.use = keyUsed
	}
	l.keys.running--
	l.enqueue(p.chain)
	l.startChecks()
}
