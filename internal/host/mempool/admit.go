package mempool

import (
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// Admission is the pool's answer to a transaction. The values are those of the ledger interface.
type Admission uint8

// The zero Admission is a Candidate's, until it is decided.
const (
	Accepted Admission = iota + 1
	// Duplicate means that the transaction brings nothing new.
	Duplicate
	// Gap means that something before it is missing.
	Gap
	Invalid
	// Full means that its queue has no room until a block is made.
	Full
	Frozen
)

// A Candidate is a transaction on its way in: Screen, Verify, then Add. Only Verify is costly, and it
// does not touch the pool, so a caller that guards the pool with a lock leaves Verify outside.
type Candidate struct {
	Admission Admission
	// Detail explains Invalid.
	Detail string
	// Peer and Offered are a delivery's source and last segment, as it claims them.
	Peer    string
	Offered uint64
	// Session is a batch's, as it claims it.
	Session txn.Session

	config   *Config
	raw      []byte
	sequence uint64
	receiver route.Receiver
	entry    entry
	// forked says that a delivery is evidence against its source.
	forked bool
}

// Raw is an accepted transaction as it waits, which for a delivery may be shorter than it came.
func (c *Candidate) Raw() []byte { return c.raw }

// Admit decides on one encoded transaction, which the caller never changes again.
func (p *Pool) Admit(raw []byte) *Candidate {
	c := p.Screen(raw)
	c.Verify()
	p.Add(c)
	return c
}

// Screen makes the checks that need no hashing, which settle nearly every duplicate and gap.
func (p *Pool) Screen(raw []byte) *Candidate {
	c := &Candidate{config: &p.config, raw: raw}
	var err error
	if len(raw) > 0 && (raw[0] == route.DeliveryTag || raw[0] == route.AnnouncementTag) {
		var tx *txn.Tx
		if tx, err = txn.Parse(p.config.Target, raw); err == nil {
			return p.screenDelivery(tx)
		}
	} else if len(raw) > 0 && raw[0] == member.Tag {
		p.screenRecord(c)
	} else if c.Session, c.sequence, err = txn.Peek(raw); err == nil {
		p.placeBatch(c)
	}
	c.refuse(err)
	return c
}

// screenDelivery is Screen for a delivery or an announcement.
func (p *Pool) screenDelivery(tx *txn.Tx) *Candidate {
	c := &Candidate{config: &p.config, raw: tx.Raw, entry: entry{tx: tx}}
	if tx.Delivery != nil {
		c.Peer, c.Offered = tx.Delivery.Seal.Source, tx.Delivery.Seal.Head.Segment
	} else {
		c.Peer = tx.Announcement.Ledger
	}
	p.placeDelivery(c)
	return c
}

func (p *Pool) placeDelivery(c *Candidate) *lane {
	l := p.byPeer[c.Peer]
	switch {
	case l == nil:
		c.refuse(fmt.Errorf("%.64q is not a peer", c.Peer))
	case uint64(len(c.raw)) > l.maxDeliveryBytes:
		c.refuse(fmt.Errorf("a delivery of %d bytes is over the terms' limit of %d", len(c.raw), l.maxDeliveryBytes))
	case l.frozen:
		c.Admission = Frozen
	case c.entry.tx.Announcement != nil:
		c.receiver = l.pending
		c.refuse(c.entry.tx.Announcement.Place(l.pending.Key))
	default:
		c.receiver = p.receiverFor(l, c.entry.tx.Delivery)
		c.refuse(c.receiver.Place(&c.entry.tx.Delivery.Heading))
	}
	if c.Admission == 0 && p.laneFull(l) {
		c.Admission = Full
	}
	return l
}

func (p *Pool) placeBatch(c *Candidate) *signer {
	s := p.bySigner[c.Session.Signer]
	if s == nil {
		c.refuse(errors.New("the signer is neither a gateway of this ledger nor its admin"))
		return nil
	}
	switch next := p.NextSequence(c.Session); {
	case len(c.raw) > p.config.MaxBatchBytes():
		c.refuse(fmt.Errorf("a batch of %d bytes is over the limit of %d", len(c.raw), p.config.MaxBatchBytes()))
	case next == 0:
		c.refuse(errors.New("the session is dated before one that this ledger has forgotten; start another, and " +
			"check the signer's clock"))
	case c.sequence < next:
		c.Admission = Duplicate
	case c.sequence > next:
		c.Admission = Gap
	case p.signerFull(s):
		c.Admission = Full
	}
	return s
}

// Verify checks the hashes and signatures of a candidate that is not yet decided.
func (c *Candidate) Verify() {
	if c.Admission != 0 {
		return
	}
	if c.config.NowMs != nil {
		c.receiver.NowMs = c.config.NowMs()
	}
	var err error
	if c.entry.tx != nil && c.entry.tx.Announcement != nil {
		_, err = c.receiver.CheckKey(c.config.Verifiers, c.entry.tx.Announcement)
	} else if c.entry.tx != nil {
		if _, err = c.receiver.Check(c.config.Verifiers, c.entry.tx.Delivery); errors.Is(err, route.ErrFork) {
			c.forked, err = true, nil
		}
	} else if c.entry.tx, err = txn.Parse(c.config.Target, c.raw); err == nil &&
		c.entry.tx.Steps() > c.config.MaxBatchOps() {
		err = fmt.Errorf("a batch of %d operations is over the limit of %d", c.entry.tx.Steps(), c.config.MaxBatchOps())
	} else if err == nil && c.entry.tx.Record != nil {
		_, err = netfile.PartOf(c.entry.tx.Record)
	} else if err == nil && c.config.Accept != nil {
		err = c.config.Accept(c.entry.tx)
	}
	if c.refuse(err); err == nil {
		c.entry.load = loadOf(c.entry.tx)
	}
}

// Add decides a verified candidate. The pool may have changed since Screen, so it is placed again.
func (p *Pool) Add(c *Candidate) {
	if c.Admission != 0 {
		return
	}
	if record := c.entry.tx.Record; record != nil {
		if p.placeRecord(c, record); c.Admission == 0 {
			p.records.push(c.entry)
		}
	} else if c.entry.tx.Batch == nil {
		if l := p.placeDelivery(c); c.Admission == 0 {
			if c.refuse(p.extend(l, c.entry)); c.Admission == 0 {
				c.raw = l.entries[len(l.entries)-1].tx.Raw
			}
		}
	} else if s := p.placeBatch(c); c.Admission == 0 {
		s.extend(c.entry)
	}
	if c.Admission == 0 {
		c.Admission = Accepted
	}
}

// refuse decides the candidate, unless err is nil.
func (c *Candidate) refuse(err error) {
	switch {
	case err == nil:
	case errors.Is(err, route.ErrReplay):
		c.Admission = Duplicate
	case errors.Is(err, route.ErrGap):
		c.Admission = Gap
	default:
		c.Admission, c.Detail = Invalid, err.Error()
	}
}
