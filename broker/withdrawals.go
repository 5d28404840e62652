package broker

import (
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/txn"
)

// No event tells of a withdrawal, and a key's own record is under its hash. So a service that has lost its records
// finds its withdrawn keys in a list. See journal/limits-of-a-replay.md.

// withdrawalsPerPage keeps a page of the longest keys under 1 MiB.
const withdrawalsPerPage = 4096

func (s *state) countWithdrawals(owner []byte) (count uint64) {
	if stored := s.reader.Get(s.keys.plain(tagWithdrawal, owner)); stored != nil {
		r := codec.NewReader(stored)
		count = r.Uint()
		mustDecode("withdrawals", r.Done())
	}
	return count
}

// listWithdrawal leaves out a dated key, which is to be forgotten, and a fence's, which no call has.
func (b *Block) listWithdrawal(op *txn.Op, id *keyID) {
	if !b.settings.isGuarded() || id.dated() || txn.IsFenceKey(op.Key) {
		return
	}
	owner := codec.AppendBytes(nil, op.Service)
	count := b.countWithdrawals(owner)
	b.set(b.keys.numbered(tagWithdrawal, owner, count), append(codec.AppendUints(b.value[:0], b.env.Height), op.Key...))
	b.set(b.keys.plain(tagWithdrawal, owner), codec.AppendUints(b.value[:0], count+1))
}

// Withdrawals returns a page of a service's list, and where the next begins, which is zero after the last.
func (v *View) Withdrawals(service string, from uint64) (page []*ferryv1.CallStatus, next uint64) {
	owner := codec.AppendBytes(nil, service)
	for count := v.countWithdrawals(owner); from < count; from++ {
		if len(page) == withdrawalsPerPage {
			return page, from
		}
		r := codec.NewReader(v.reader.Get(v.keys.numbered(tagWithdrawal, owner, from)))
		page = append(page, &ferryv1.CallStatus{
			Stage: ferryv1.Stage_STAGE_WITHDRAWN, WithdrawnHeight: r.Uint(), Key: string(r.Rest()),
		})
		mustDecode("withdrawal", r.Done())
	}
	return page, 0
}
