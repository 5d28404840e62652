package txn

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
)

// LongRules is the first version of the rules that has long calls, Complete, Invoke and timers.
const LongRules = 5

// longPrefix comes before a Send that has Long set.
const longPrefix = 0x21

// completeUnless is the first byte of a Complete that has a Key, which comes next.
const completeUnless = 0x24

func (op *Op) isFencedCompletion() bool { return op.Kind == Complete && op.Key != "" }

func (op *Op) appendLocal(out []byte) []byte {
	out = codec.AppendBytes(out, op.Service)
	if op.Kind == Invoke {
		out = codec.AppendBytes(out, op.Key)
	} else {
		out = codec.AppendBool(codec.AppendUints(appendPeer(out, op.Peer, op.Lane), op.Index), op.Accept)
	}
	return codec.AppendBytes(out, op.Body)
}

func (op *Op) readLocal(r *codec.Reader) {
	op.Service = r.Text()
	if op.Kind == Invoke {
		op.Key = r.Text()
	} else {
		op.Peer, op.Lane = contract.Address{Ledger: r.Text(), Service: r.Text()}, r.Byte()
		op.Index, op.Accept = r.Uint(), r.Bool()
	}
	op.Body = r.Bytes()
}
