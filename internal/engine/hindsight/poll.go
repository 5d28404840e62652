package hindsight

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/ferry/internal/host/sighting"
)

// poll is the requests of one Run.
type poll struct {
	ctx     context.Context
	tip     Tip
	replies chan reply
	sources []Source
	// doubting says that the node ends a doubt by its own answers. A reserve that it has not asked would pass for one.
	doubting bool
	turn     int
	// said is nil for each source that has answered, and otherwise has its last failure.
	said map[string]error
	// open has the sources whose replies are outstanding.
	open map[string]bool
	// proved has those that have shown a later block.
	proved  map[string]bool
	highest *Proof
	fresh   []*Proof
	// reserves are those of each member that have not been needed.
	reserves map[Witness][]Source
	// queue has the open sources that wait for a turn, and unasked counts those that have never had one.
	queue []Source
	// idlers are open too, and are in no hurry. They follow the queue.
	idlers  idlers
	unasked int
	pace    *pace
}

// ask takes the sources as they now are. It asks those that are new, and if so told those that have failed.
func (p *poll) ask(sources []Source, failedToo bool) {
	p.sources = sources
	var due []Source
	clear(p.reserves)
	sparing := len(sources) > fewSources && !p.tip.IsCold() && !p.doubting
	for _, source := range sources {
		switch why, asked := p.said[source.Name]; {
		case asked && (why == nil || p.open[source.Name]):
		case sparing && source.Reserve && source.Of != Witness{} && !errors.Is(why, sighting.ErrOldData):
			p.reserves[source.Of] = append(p.reserves[source.Of], source)
		case !asked || failedToo:
			due = append(due, source)
		}
	}
	if p.pace == nil {
		p.pace = newPace(len(due))
	}
	p.tip.sortByUse(due)
	p.sendAll(due)
}

// askReserves is for a member one of whose nodes has failed, or is slow.
func (p *poll) askReserves(of Witness) {
	p.sendAll(p.reserves[of])
	delete(p.reserves, of)
}

// askForTheSilent reports whether there were reserves to ask for the sources that have yet to reply.
func (p *poll) askForTheSilent() bool {
	before := len(p.open)
	for _, source := range p.sources {
		if p.open[source.Name] {
			p.askReserves(source.Of)
		}
	}
	return len(p.open) > before
}

// askForTheUnheard is for members whose reserves have failed, and so count against them whatever their share now says.
func (p *poll) askForTheUnheard() {
	for _, u := range p.hearing().unheard {
		if slices.ContainsFunc(p.reserves[u.Witness], func(s Source) bool { return p.said[s.Name] != nil }) {
			p.askReserves(u.Witness)
		}
	}
}

func (p *poll) sendAll(sources []Source) {
	for _, source := range sources {
		p.said[source.Name] = cmp.Or(p.said[source.Name], ErrNotYet)
		p.send(source)
	}
}

// askOneAgain turns to the next member's node that has answered. It may know that an awaited one has moved or retired.
func (p *poll) askOneAgain() {
	for range p.sources {
		p.turn = (p.turn + 1) % len(p.sources)
		if source := p.sources[p.turn]; source.Of.Role == Member && p.said[source.Name] == nil && !p.open[source.Name] {
			p.send(source)
			return
		}
	}
}

func (p *poll) send(source Source) {
	if p.open[source.Name] = true; p.tip.isIdler(source) {
		p.idlers.waiting = append(p.idlers.waiting, source)
	} else {
		p.queue = append(p.queue, source)
	}
	if p.isFirst(source) {
		p.unasked++
	}
}

func (p *poll) isFirst(source Source) bool { return errors.Is(p.said[source.Name], ErrNotYet) }

// dispatch makes the requests that have a turn, and reports whether one was a source's first.
func (p *poll) dispatch() (first bool) {
	for p.callIdlers(); len(p.queue) > 0 && p.pace.begin(p.queue[0].Name); p.callIdler() {
		if p.isFirst(p.queue[0]) {
			first, p.unasked = true, p.unasked-1
		}
		// Nobody waits for this goroutine, since a request to a hung file system cannot be ended.
		go p.request(p.queue[0])
		p.queue = p.queue[1:]
	}
	return first
}

func (p *poll) request(source Source) {
	ctx, cancel := context.WithTimeout(p.ctx, askWithin)
	defer cancel()
	began := time.Now()
	untrusted, err := source.Ask(ctx, p.tip)
	took := time.Since(began)
	hasAnswered := err == nil || errors.Is(err, sighting.ErrOldData) || errors.Is(err, sighting.ErrLostSegment)
	if hasAnswered && source.Of.Role == Member && p.tip.CheckWitness != nil {
		err = cmp.Or(p.tip.CheckWitness(ctx, source.Name, untrusted), err)
	}
	select {
	case p.replies <- reply{source.Name, source.Of, untrusted, err, took}:
	case <-p.ctx.Done():
	}
}

func (p *poll) take(r reply, proofs []*Proof) {
	delete(p.open, r.source)
	p.pace.end(r)
	// An answer stands until the next answer, whatever fails between them.
	isAnswer := func(said error) bool {
		return said == nil || errors.Is(said, sighting.ErrOldData) || errors.Is(said, ErrDismissed)
	}
	if isAnswer(r.err) || !isAnswer(p.said[r.source]) {
		p.said[r.source] = r.err
	}
	if r.err != nil {
		p.askReserves(r.of)
	}
	for _, proof := range proofs {
		p.proved[r.source] = true
		if !slices.ContainsFunc(p.fresh, func(other *Proof) bool { return other.block == proof.block }) {
			p.fresh = append(p.fresh, proof)
		}
		if p.highest == nil || proof.Height > p.highest.Height {
			p.highest = proof
		}
	}
}

// isSpared reports whether a source is to be asked only if another fails.
func (p *poll) isSpared(source Source) bool {
	return slices.ContainsFunc(p.reserves[source.Of], func(s Source) bool { return s.Name == source.Name })
}

func (p *poll) hearing() hearing { return p.tip.hear(p.sources, p.said) }

func (p *poll) finding(awaited string) Finding {
	found := Finding{Unknown: map[string]error{}, Unheard: p.hearing().unheard, Awaited: awaited}
	found.Fresh, p.fresh = p.fresh, nil
	if p.highest != nil {
		found.Proof = new(*p.highest)
	}
	for _, source := range p.sources {
		if why := p.said[source.Name]; why != nil && !p.isSpared(source) {
			found.Unknown[source.Name] = why
		}
		if p.proved[source.Name] && source.Name != p.highest.Source {
			found.Proof.others = append(found.Proof.others, source.Name)
		}
	}
	return found
}
