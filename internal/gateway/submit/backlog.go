package submit

import (
	"slices"

	"tidewater.example/ferry/internal/wire/txn"
)

// backlog holds the operations for which the ledger has no room yet. Tokens take turns, and within a
// token its services do, so a flood waits only behind itself. Each service's operations stay in order.
// Its zero value is empty. See journal/gateway-turns.md.
type backlog struct {
	tokens turns[turns[line]]
	// weight is that of all its operations.
	weight int
}

// line is operations in order, each with its ticket.
type line struct {
	ops     []txn.Op
	tickets []ticket
}

func (l *line) add(op *txn.Op, t ticket) { l.ops, l.tickets = append(l.ops, *op), append(l.tickets, t) }

func (l line) weight() (weight int) {
	for i := range l.tickets {
		weight += l.tickets[i].weight
	}
	return weight
}

// turns is a ring of parties, each known by its usage.
type turns[Party any] struct {
	ring    []*turn[Party]
	byUsage map[*Usage]*turn[Party]
}

type turn[Party any] struct {
	party Party
	usage *Usage
	// credit is the weight that it may still take in its turn. It is negative after a large operation.
	credit int
}

// of returns a party, which joins the ring at its end if it is new.
func (t *turns[Party]) of(u *Usage) *Party {
	if t.byUsage[u] == nil {
		if t.byUsage == nil {
			t.byUsage = map[*Usage]*turn[Party]{}
		}
		t.byUsage[u] = &turn[Party]{usage: u}
		t.ring = append(t.ring, t.byUsage[u])
	}
	return &t.byUsage[u].party
}

// current returns the party whose turn it is. Each is given a quantum of weight as its turn passes.
func (t *turns[Party]) current(quantum int) *turn[Party] {
	for t.ring[0].credit < 0 {
		t.ring[0].credit += quantum
		t.ring = append(t.ring[1:], t.ring[0])
	}
	return t.ring[0]
}

// leave removes the current party.
func (t *turns[Party]) leave() {
	delete(t.byUsage, t.ring[0].usage)
	t.ring[0], t.ring = nil, t.ring[1:]
}

// push adds operations, but lets the first few of each service that has none waiting pass. It returns those,
// in the argument's memory. They weigh at most passing between them.
func (b *backlog) push(added line, passing int) line {
	passed, had, each := line{added.ops[:0], added.tickets[:0]}, map[*Usage]int{}, passing/passerParts
	for i, t := range added.tickets {
		if t.weight <= min(passing, each-had[t.service]) && !b.has(t) {
			passed.add(&added.ops[i], t)
			passing, had[t.service] = passing-t.weight, had[t.service]+t.weight
			continue
		}
		b.tokens.of(t.box.token).of(t.service).add(&added.ops[i], t)
		b.weight += t.weight
	}
	clear(added.ops[len(passed.ops):])
	return passed
}

func (b *backlog) has(t ticket) bool {
	token := b.tokens.byUsage[t.box.token]
	return token != nil && token.party.byUsage[t.service] != nil
}

// pull appends operations, in turn, until they weigh room or none is left.
func (b *backlog) pull(pulled line, room, quantum int) line {
	for room > 0 && b.weight > 0 {
		token := b.tokens.current(quantum)
		service := token.party.current(quantum)
		l := &service.party
		weight := l.tickets[0].weight
		pulled.add(&l.ops[0], l.tickets[0])
		l.ops[0], l.tickets[0] = txn.Op{}, ticket{}
		l.ops, l.tickets = l.ops[1:], l.tickets[1:]
		room, b.weight = room-weight, b.weight-weight
		token.credit, service.credit = token.credit-weight, service.credit-weight
		if len(l.ops) == 0 {
			token.party.leave()
		}
		if len(token.party.ring) == 0 {
			b.tokens.leave()
		}
	}
	return pulled
}

// shed takes out about so many calls, the newest of the longest lines, and returns their tickets.
// A line that is no longer than an equal part of spared is a quiet service's, and stays whole.
func (b *backlog) shed(count, spared int) (shed []ticket) {
	var lines []*line
	kept := -count
	for _, token := range b.tokens.ring {
		for _, service := range token.party.ring {
			lines, kept = append(lines, &service.party), kept+len(service.party.ops)
		}
	}
	slices.SortFunc(lines, func(a, b *line) int { return len(a.ops) - len(b.ops) })
	for i, l := range lines {
		// A line keeps its turn, so it is never left empty.
		part := min(len(l.ops), max(1, kept/(len(lines)-i)))
		if len(l.ops) <= spared/len(lines) {
			part = len(l.ops)
		}
		rest := line{l.ops[part:], l.tickets[part:]}
		*l, kept = line{slices.Clone(l.ops[:part]), slices.Clone(l.tickets[:part])}, kept-part
		for j, t := range rest.tickets {
			if t.peer == nil {
				l.add(&rest.ops[j], t)
			} else {
				shed, b.weight = append(shed, t), b.weight-t.weight
			}
		}
	}
	return shed
}
