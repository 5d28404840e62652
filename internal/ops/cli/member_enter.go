package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"errors"
	"slices"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// errOvertaken starts a command again: it went by an earlier record than its ledger has, which this machine has now.
var errOvertaken = errors.New("the ledger has a later record")

// A publication is a record that has no number, approvers or signature yet, with the one before it, which may be nil.
type publication struct {
	content, held *member.Record
	key           crypto.Signer
	// approvals is as in draftRecord.
	approvals int
}

// signed gives the record that names some approvers. That is the one before, if it would say nothing new.
func (p publication) signed(approvers member.Succession) (*member.Record, error) {
	record := p.content.Naming(approvers)
	if record.Key = identity.Public(p.key); p.held != nil {
		record.Number = p.held.Number
	}
	if record.Number > 0 && bytes.Equal(record.Statement(), p.held.Statement()) {
		return p.held, nil
	}
	record.Number++
	if err := record.SignWith(p.key); err != nil {
		return nil, err
	}
	return member.Decode(record.Encode())
}

// enter makes a record final on its member's own ledger, whose nodes may be at their old addresses or their new, and
// returns it. It leaves out an adapter that the record removes: the others will be believed without it, and it may be
// gone.
func (s *session) enter(ctx context.Context, p publication, change string) (*member.Record, error) {
	record, err := p.signed(nil)
	if err != nil || s.network.Ledger(record.Name) == nil {
		return record, err
	}
	l := *s.network.Ledger(record.Name)
	next := s.network.With(record).Ledger(l.Name)
	staying := slices.DeleteFunc(slices.Clone(l.Nodes), func(n netfile.Node) bool { return next.Node(n.Name) == nil })
	if l.Traits().Attached && len(staying) > 0 {
		l.Nodes = staying
	}
	moved := slices.DeleteFunc(slices.Clone(next.Nodes), func(n netfile.Node) bool {
		return l.Node(n.Name) == nil || slices.ContainsFunc(l.Nodes, n.Same)
	})
	l.Nodes = slices.Concat(l.Nodes, moved)
	unlessOvertaken := func(r *registry.Registry) (*member.Record, error) {
		record, err := p.signed(r.ToName(l.Name, registry.Key(identity.Public(p.key)), max(r.Need(), p.approvals)))
		if entered := r.Member(l.Name); err == nil && entered != nil && entered.ID() != record.ID() &&
			s.network.With(entered) != s.network {
			return nil, cmp.Or(s.keep(entered), errOvertaken)
		}
		return record, err
	}
	err = s.onEach([]*netfile.Ledger{&l}, change, func(client *admin.Admin) (uint64, error) {
		return patiently(ctx, func() (height uint64, err error) {
			record, height, err = client.Publish(ctx, p.key, unlessOvertaken)
			return height, err
		})
	})
	return record, err
}
