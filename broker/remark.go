package broker

import (
	"math"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/txn"
)

// remark is what has been said about a message in an inbox before its turn.
type remark struct {
	stored, waived bool
	// doom, unless it is Executed, is why the call will be rolled back: Cancelled, Failed for a worker's oversized
	// result, or Stalled for a crew's pass. A worker was offered it in no round of the pair from hiddenFrom on.
	doom       contract.Reason
	hiddenFrom uint64
	// A worker's vote counts only in the round that it was cast in.
	voted       bool
	answer      txn.Answer
	round       uint64
	result      []byte
	attachments document.Refs
	// ahead says that those with no size were on their way when the vote came.
	ahead bool
}

// attachedAnswer stands for Accepts in a remark that has attachments, which come next. So does aheadAnswer.
const attachedAnswer, aheadAnswer = 0x40, 0x41

func (m *remark) accepts() bool { return m.answer != txn.Refuses && m.answer != txn.Passes }

// storedCancel starts a cancel's remark that has no hiddenFrom, as rules version 1 wrote it.
const storedCancel = 1

// condemn settles that the call will be rolled back. A cancel outranks a failure (R3).
func (m *remark) condemn(reason contract.Reason, p *pair) {
	if m.doom == contract.Executed {
		m.hiddenFrom = p.round + 1
	}
	if m.doom != contract.Cancelled {
		m.doom = reason
	}
}

func (s *state) remark(p *pair, index uint64) remark {
	if p.remarks == 0 {
		return remark{}
	}
	stored := s.reader.Get(s.keys.numbered(tagRemark, p.id, index))
	if stored == nil {
		return remark{}
	}
	r := codec.NewReader(stored)
	m := remark{stored: true, doom: contract.Reason(r.Byte())}
	if m.doom == storedCancel {
		m.doom, m.hiddenFrom = contract.Cancelled, math.MaxUint64
	} else if m.doom != contract.Executed {
		m.hiddenFrom = r.Uint()
	}
	m.waived, m.voted = r.Bool(), r.Bool()
	if m.answer = txn.Answer(r.Byte()); m.answer == attachedAnswer || m.answer == aheadAnswer {
		m.answer, m.ahead, m.attachments = txn.Accepts, m.answer == aheadAnswer, document.ReadRefs(&r)
	}
	m.round, m.result = r.Uint(), r.Rest()
	mustDecode("remark", r.Done())
	m.voted = m.voted && m.round == s.round(p)
	return m
}

func (b *Block) setRemark(p *pair, index uint64, m remark) {
	if !m.stored {
		p.remarks++
		b.touch(p)
	}
	out := append(b.value[:0], byte(m.doom))
	if m.doom != contract.Executed {
		out = codec.AppendUints(out, m.hiddenFrom)
	}
	if out = codec.AppendBool(codec.AppendBool(out, m.waived), m.voted); m.ahead {
		out = m.attachments.Append(append(out, aheadAnswer))
	} else if m.attachments != nil {
		out = m.attachments.Append(append(out, attachedAnswer))
	} else {
		out = append(out, byte(m.answer))
	}
	out = codec.AppendUints(out, m.round)
	b.set(b.keys.numbered(tagRemark, p.id, index), append(out, m.result...))
}
