package gateway

import "tidewater.example/ferry/internal/wire/txn"

// backlog holds the operations for which the ledger has no room yet. Tokens take turns, and within a
// token its services do, so a flood waits only behind itself. Each service's operations stay in order.
// Its zero value is empty, and only the submitter uses it.
type backlog struct {
	tokens turns[turns[line]]
	// weight is that of all its operations.
	weight int
}

// line is the waiting operations of one service under one token.
type line struct {
	ops     []txn.Op
	tickets []ticket
}

// turns is a ring of parties, each known by its usage.
type turns[Party any] struct {
	ring    []*turn[Party]
	byUsage map[*usage]*turn[Party]
}

type turn[Party any] struct {
	party Party
	usage *usage
	// credit is the weight that it may still take in its turn. It is negative after a large operation.
	credit int
}

// of returns a party, which joins the ring at its end if it is new.
func (t *turns[Party]) of(u *usage) *Party {
	if t.byUsage[u] == nil {
		if t.byUsage == nil {
			t.byUsage = map[*usage]*turn[Party]{}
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
// in the arguments' memory. They weigh at most passing between them.
func (b *backlog) push(ops []txn.Op, tickets []ticket, passing int) ([]txn.Op, []ticket) {
	var l *line
	var last ticket
	passed, had, each := 0, map[*usage]int{}, passing/passerParts
	for i, t := range tickets {
		if l == nil || t.share != last.share || t.box.token != last.box.token {
			if l = nil; !b.has(t) && t.weight <= min(passing, each-had[t.share]) {
				ops[passed], tickets[passed] = ops[i], t
				passed, passing, had[t.share] = passed+1, passing-t.weight, had[t.share]+t.weight
				continue
			}
			l, last = b.tokens.of(t.box.token).of(t.share), t
		}
		l.ops, l.tickets, b.weight = append(l.ops, ops[i]), append(l.tickets, t), b.weight+t.weight
	}
	clear(ops[passed:])
	return ops[:passed], tickets[:passed]
}

func (b *backlog) has(t ticket) bool {
	token := b.tokens.byUsage[t.box.token]
	return token != nil && token.party.byUsage[t.share] != nil
}

// pull appends operations and their tickets, in turn, until they weigh room or none is left.
func (b *backlog) pull(ops []txn.Op, tickets []ticket, room, quantum int) ([]txn.Op, []ticket) {
	for room > 0 && b.weight > 0 {
		token := b.tokens.current(quantum)
		service := token.party.current(quantum)
		l := &service.party
		weight := l.tickets[0].weight
		ops, tickets = append(ops, l.ops[0]), append(tickets, l.tickets[0])
		l.ops[0], l.tickets[0] = txn.Op{}, ticket{}
		l.ops, l.tickets = l.ops[1:], l.tickets[1:]
		room, b.weight, token.credit, service.credit = room-weight, b.weight-weight, token.credit-weight,
			service.credit-weight
		if len(l.ops) == 0 {
			token.party.leave()
		}
		if len(token.party.ring) == 0 {
			b.tokens.leave()
		}
	}
	return ops, tickets
}
