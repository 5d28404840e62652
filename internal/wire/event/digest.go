package event

import (
	"crypto/sha256"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

const digestDomain = "ferry/events/v1"

// Digest hashes the sections, so that a ledger's validators can agree on what a block reports. It leaves out
// the broker's own sentences, which any build may word in its own way.
func (b Block) Digest() route.Hash {
	b.Results, b.Notices = rewrite(b.Results, bareResults), rewrite(b.Notices, bareNotice)
	hash := sha256.New()
	hash.Write([]byte(digestDomain))
	var length []byte
	for _, section := range [...][]byte{b.Results, b.Outcomes, b.Verdicts, b.Offers, b.Logs, b.Notices, b.Seed} {
		length = codec.AppendUints(length[:0], uint64(len(section)))
		hash.Write(length)
		hash.Write(section)
	}
	return route.Hash(hash.Sum(nil))
}

// rewrite passes each record of a section through bare. A section that does not decode stays as it is,
// and the first byte tells the two apart.
func rewrite(section []byte, bare func(out []byte, in *codec.Reader) []byte) []byte {
	out := append(make([]byte, 0, 1+len(section)), 1)
	for _, err := range records(section, func(in *codec.Reader) struct{} { out = bare(out, in); return struct{}{} }) {
		if err != nil {
			return append([]byte{0}, section...)
		}
	}
	return out
}

// bareResults keeps a detail only if it is a Send handler's error.
func bareResults(out []byte, in *codec.Reader) []byte {
	out = txn.ReadSession(in).Append(out)
	sequence, count := in.Uint(), in.UpTo(limit.BatchOps)
	out = codec.AppendUints(out, sequence, count)
	var result Result
	for range count {
		result.read(in)
		if result.Code != Declined {
			result.Detail = ""
		}
		out = result.appendTo(out)
	}
	return out
}

func bareNotice(out []byte, in *codec.Reader) []byte {
	kind := in.Byte()
	out = codec.AppendBytes(append(out, kind), in.Bytes())
	in.Bytes()
	if NoticeKind(kind) == Backlog {
		out = codec.AppendBytes(out, in.Rest())
	}
	return out
}
