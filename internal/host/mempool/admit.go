package mempool

import (
	"cmp"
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

// A Candidate is a transaction on its way in: Screen, Verify, then Add, and for a few a Rehearsal. Only Verify and
// Rehearsal.Run are costly. They do not touch the pool, so a caller that guards that with a lock leaves them outside.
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
	if rehearsal := p.Add(c); rehearsal != nil {
		p.Conclude(rehearsal, rehearsal.Run())
	}
	return c
}

// Screen makes the checks that need no hashing, which settle nearly every duplicate and gap.
func (p *Pool) Screen(raw []byte) *Candidate {
	c := &Candidate{config: &p.config, raw: raw}
	switch {
	case len(raw) > 0 && (raw[0] == route.DeliveryTag || raw[0] == route.AnnouncementTag):
		p.screenDelivery(c)
	case len(raw) > 0 && raw[0] == member.Tag:
		p.screenRecord(c)
	default:
		p.screenBatch(c)
	}
	return c
}

// screenDelivery is for an announcement too.
func (p *Pool) screenDelivery(c *Candidate) {
	tx, err := txn.Parse(p.config.Target, c.raw)
	if err != nil {
		c.refuse(err)
		return
	}
	c.entry.tx = tx
	if tx.Delivery != nil {
		c.Peer, c.Offered = tx.Delivery.Seal.Source, tx.Delivery.Seal.Head.Segment
	} else {
		c.Peer = tx.Announcement.Ledger
		p.trimAnnouncement(c)
	}
	p.placeDelivery(c)
}

func (p *Pool) screenBatch(c *Candidate) {
	var err error
	c.Session, c.sequence, err = txn.Peek(c.raw)
	if err != nil {
		c.refuse(err)
		return
	}
	p.placeBatch(c)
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
		c.refuse(cmp.Or(c.entry.tx.CheckRules(p.registry.Versions.Rules),
			l.pending.PlaceAnnouncement(c.entry.tx.Announcement)))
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
	if err := c.verify(); err != nil {
		c.refuse(err)
		return
	}
	c.entry.load = loadOf(c.entry.tx)
}

func (c *Candidate) verify() error {
	switch tx := c.entry.tx; {
	case tx == nil:
		return c.verifySigned()
	case tx.Announcement != nil:
		_, err := c.receiver.Hear(c.config.Verifiers, tx.Announcement)
		return err
	}
	_, err := c.receiver.Check(c.config.Verifiers, c.entry.tx.Delivery)
	if errors.Is(err, route.ErrFork) {
		c.forked = true
		return nil
	}
	return err
}

// verifySigned is for a batch or a member's record, which Screen did not parse.
func (c *Candidate) verifySigned() error {
	tx, err := txn.Parse(c.config.Target, c.raw)
	c.entry.tx = tx
	switch {
	case err != nil:
	case tx.Steps() > c.config.MaxBatchOps():
		err = fmt.Errorf("a batch of %d operations is over the limit of %d", tx.Steps(), c.config.MaxBatchOps())
	case tx.Record != nil:
		_, err = netfile.PartOf(tx.Record)
	case c.config.Accept != nil:
		err = c.config.Accept(tx)
	}
	return err
}

// Add decides a verified candidate, or returns the rehearsal that it needs first, which is owed a Conclude. The pool
// may have changed since Screen, so the candidate is placed again.
func (p *Pool) Add(c *Candidate) *Rehearsal {
	if c.Admission != 0 {
		return nil
	}
	switch tx := c.entry.tx; {
	case tx.Record != nil:
		p.placeRecord(c, tx.Record)
		if c.Admission == 0 {
			p.records.push(c.entry)
		}
	case tx.Batch != nil:
		s := p.placeBatch(c)
		// Its signer may have seen the upgrade at a node that is ahead of this one.
		if c.Admission == 0 && tx.CheckRules(p.registry.Versions.Rules) != nil {
			c.Admission = Gap
		}
		if c.Admission == 0 {
			s.extend(c.entry)
		}
	default:
		if rehearsal := p.addDelivery(c); rehearsal != nil {
			return rehearsal
		}
	}
	if c.Admission == 0 {
		c.Admission = Accepted
	}
	return nil
}

func (p *Pool) addDelivery(c *Candidate) *Rehearsal {
	l := p.placeDelivery(c)
	if c.Admission != 0 {
		return nil
	}
	switch err := p.extend(l, c.entry); {
	case errors.Is(err, errUnrehearsed):
		return p.beginRehearsal(l, c)
	case err != nil:
		c.refuse(err)
	default:
		c.raw = l.entries[len(l.entries)-1].tx.Raw
	}
	return nil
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
