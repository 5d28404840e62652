package mempool

import (
	"errors"
	"slices"

	"tidewater.example/ferry/internal/wire/member"
)

// screenRecord decides all that it can of a member's record without checking the signature.
func (p *Pool) screenRecord(c *Candidate) {
	record, err := member.Decode(c.raw)
	if err != nil {
		c.refuse(err)
		return
	}
	p.placeRecord(c, record)
}

// placeRecord lets one record of each member wait, which bounds the queue and what a member can put in a block.
func (p *Pool) placeRecord(c *Candidate, record *member.Record) {
	at := slices.IndexFunc(p.records.entries, func(e entry) bool { return e.tx.Record.Name == record.Name })
	switch err := p.registry.Takes(p.config.Target.Ledger, record); {
	case errors.Is(err, member.ErrOld):
		c.Admission = Duplicate
	case err != nil:
		c.refuse(err)
	case at >= 0 && p.records.entries[at].tx.Record.Number >= record.Number:
		c.Admission = Duplicate
	case at >= 0:
		c.Admission = Full
	}
}

func (p *Pool) rebuildRecords(keep func(entry) bool) {
	for _, e := range p.records.empty() {
		if keep(e) && p.registry.Takes(p.config.Target.Ledger, e.tx.Record) == nil {
			p.records.push(e)
		}
	}
}
