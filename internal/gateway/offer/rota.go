package offer

import "slices"

// A rota is the pairs that wait to be read. Ledgers take turns, within a ledger its callers do, and within a caller its
// lanes. So nobody gains turns by having more callers or lanes. Its zero value is empty.
type rota struct {
	// first go before all others.
	first []*offered
	rest  party
}

func (r *rota) push(o *offered) { r.rest.push(o, o.from.ledger, o.from.service) }

// advance puts a pair that waits among the first.
func (r *rota) advance(o *offered) {
	if r.rest.remove(o, o.from.ledger, o.from.service) {
		r.first = append(r.first, o)
	}
}

func (r *rota) nextIsUrgent() bool { return len(r.first) > 0 && r.first[0].urgent }

// pop returns nil if no pair waits.
func (r *rota) pop() (o *offered) {
	if len(r.first) > 0 {
		o, r.first = r.first[0], r.first[1:]
	} else if !r.rest.isEmpty() {
		o = r.rest.pop()
	}
	return o
}

// A party has pairs that wait, or else members that take turns. No member is empty.
type party struct {
	pairs   []*offered
	order   []string
	members map[string]*party
}

func (p *party) isEmpty() bool { return len(p.pairs)+len(p.order) == 0 }

// push adds a pair to the member that a path of names leads to.
func (p *party) push(o *offered, path ...string) {
	if len(path) == 0 {
		p.pairs = append(p.pairs, o)
		return
	}
	if p.members == nil {
		p.members = map[string]*party{}
	}
	if p.members[path[0]] == nil {
		p.members[path[0]], p.order = new(party), append(p.order, path[0])
	}
	p.members[path[0]].push(o, path[1:]...)
}

// remove reports whether the pair was there.
func (p *party) remove(o *offered, path ...string) bool {
	if len(path) == 0 {
		had := len(p.pairs)
		p.pairs = slices.DeleteFunc(p.pairs, func(other *offered) bool { return other == o })
		return len(p.pairs) < had
	}
	member := p.members[path[0]]
	if member == nil || !member.remove(o, path[1:]...) {
		return false
	}
	if member.isEmpty() {
		delete(p.members, path[0])
		p.order = slices.DeleteFunc(p.order, func(name string) bool { return name == path[0] })
	}
	return true
}

// pop is for a party that is not empty.
func (p *party) pop() (o *offered) {
	if len(p.pairs) > 0 {
		o, p.pairs = p.pairs[0], p.pairs[1:]
		return o
	}
	name := p.order[0]
	if o, p.order = p.members[name].pop(), p.order[1:]; p.members[name].isEmpty() {
		delete(p.members, name)
	} else {
		p.order = append(p.order, name)
	}
	return o
}
