// Package record holds the evidence of a run: what clients sent and heard, and what each ledger's
// finalized blocks and state say. It passes no judgement; package check does.
//
// Whatever grows with the number of calls is a slice of fixed-size values without pointers, so the
// garbage collector never walks it and it is saved as it lies in memory. A call takes about 200 bytes
// in all. Indices and heights are kept in 32 bits.
package record

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
)

// Record is the evidence of one run.
type Record struct {
	// Services are the ends of the pairs.
	Services []contract.Address
	Pairs    []Pair
	// Served has the services that workers serve, which have no account for Collect to read.
	Served []contract.Address
	// Clients has one entry for each load generator.
	Clients []*Client
	// Ledgers is empty until Collect.
	Ledgers []*Ledger

	serviceNumbers map[contract.Address]uint32
	pairNumbers    map[app.Tag]uint32
}

// Pair is a contract.Pair whose ends are positions in Record.Services.
type Pair struct{ From, To, Lane uint32 }

// New returns a record in which each of the distinct pairs is numbered by its position. The reverse
// pairs, on which follow-on calls travel, are numbered after them.
func New(pairs []contract.Pair) *Record {
	r := &Record{serviceNumbers: map[contract.Address]uint32{}, pairNumbers: make(map[app.Tag]uint32, 2*len(pairs))}
	for _, pair := range pairs {
		r.addPair(pair)
	}
	for _, pair := range pairs {
		r.addPair(contract.Pair{From: pair.To, To: pair.From, Lane: pair.Lane})
	}
	return r
}

func (r *Record) addPair(pair contract.Pair) {
	tag := app.TagOf(pair)
	if r.tagged(tag) == NoPair {
		r.pairNumbers[tag] = uint32(len(r.Pairs))
		r.Pairs = append(r.Pairs,
			Pair{From: r.addService(pair.From), To: r.addService(pair.To), Lane: uint32(pair.Lane)})
	}
}

func (r *Record) addService(address contract.Address) uint32 {
	number, ok := r.serviceNumbers[address]
	if !ok {
		number = uint32(len(r.Services))
		r.serviceNumbers[address] = number
		r.Services = append(r.Services, address)
	}
	return number
}

// Pair returns the pair with the given number.
func (r *Record) Pair(number uint32) contract.Pair {
	pair := r.Pairs[number]
	return contract.Pair{From: r.Services[pair.From], To: r.Services[pair.To], Lane: uint8(pair.Lane)}
}

// NoPair is the number of every pair that the record does not cover.
const NoPair = ^uint32(0)

// PairNumber returns the pair's number, or NoPair. It is safe for concurrent use.
func (r *Record) PairNumber(pair contract.Pair) uint32 { return r.tagged(app.TagOf(pair)) }

func (r *Record) tagged(tag app.Tag) uint32 {
	if number, ok := r.pairNumbers[tag]; ok {
		return number
	}
	return NoPair
}

// Client returns the load generator that made the call or its parent, or nil if it is not in the record.
func (r *Record) Client(id app.ID) *Client {
	for _, client := range r.Clients {
		if client.Origin == id.Origin() {
			return client
		}
	}
	return nil
}

// Ledger returns what was collected from the named ledger, or nil.
func (r *Record) Ledger(name string) *Ledger {
	for _, ledger := range r.Ledgers {
		if ledger.Name == name {
			return ledger
		}
	}
	return nil
}
