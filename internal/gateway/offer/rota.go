package offer

import (
	"slices"

	"tidewater.example/ferry/contract"
)

// A rota is the pairs that wait to be read. Callers take turns, and within a caller its lanes do, so a caller of one
// lane does not wait for each lane of another. Its zero value is empty.
type rota struct {
	// first go before all others.
	first   []*offered
	callers []contract.Address
	lanes   map[contract.Address][]*offered
}

func (r *rota) push(o *offered) {
	from := o.from.address()
	if r.lanes == nil {
		r.lanes = map[contract.Address][]*offered{}
	}
	if r.lanes[from] = append(r.lanes[from], o); len(r.lanes[from]) == 1 {
		r.callers = append(r.callers, from)
	}
}

// advance puts a pair that waits among the first.
func (r *rota) advance(o *offered) {
	from := o.from.address()
	at := slices.Index(r.lanes[from], o)
	if at < 0 {
		return
	}
	r.first, r.lanes[from] = append(r.first, o), slices.Delete(r.lanes[from], at, at+1)
	if len(r.lanes[from]) == 0 {
		delete(r.lanes, from)
		r.callers = slices.DeleteFunc(r.callers, func(other contract.Address) bool { return other == from })
	}
}

// pop returns nil if no pair waits.
func (r *rota) pop() (o *offered) {
	if len(r.first) > 0 {
		o, r.first = r.first[0], r.first[1:]
		return o
	}
	if len(r.callers) == 0 {
		return nil
	}
	from := r.callers[0]
	lanes := r.lanes[from]
	if r.callers = r.callers[1:]; len(lanes) == 1 {
		delete(r.lanes, from)
	} else {
		r.lanes[from], r.callers = lanes[1:], append(r.callers, from)
	}
	return lanes[0]
}
