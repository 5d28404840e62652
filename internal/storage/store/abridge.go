package store

import (
	"errors"

	"tidewater.example/ferry/internal/wire/codec"
)

// Abridge returns a text, in pieces, with quotes in place of the long passages that it shares with some sources. Each
// quote is the number of literal bytes before it, those bytes, and its offset and size in the sources laid end to end.
// The last has no size. Together they stand for no more bytes than the sources have.
func Abridge(text, sources [][]byte) (abridged [][]byte) {
	var listed []source
	var left uint64
	for _, bytes := range sources {
		listed, left = append(listed, source{at: left, bytes: bytes}), left+uint64(len(bytes))
	}
	c := newConcordance(listed)
	// A byte that is saved here is one that is not uploaded, which pays for a longer search than the log's.
	c.credit += int(left) / 4
	var literals [][]byte
	var literalBytes int
	flush := func(at, size uint64) {
		abridged = append(append(abridged, codec.AppendUints(nil, uint64(literalBytes))), literals...)
		abridged, literals, literalBytes = append(abridged, codec.AppendUints(nil, at, size)), literals[:0], 0
	}
	for _, rest := range text {
		for q, found := c.find(rest); found && q.size <= left; q, found = c.find(rest) {
			literals, literalBytes = append(literals, rest[:q.after]), literalBytes+int(q.after)
			flush(q.at, q.size)
			rest, left = rest[q.after+q.size:], left-q.size
		}
		literals, literalBytes = append(literals, rest), literalBytes+len(rest)
	}
	flush(0, 0)
	return abridged
}

var errAbridged = errors.New("an abridged text is malformed")

// Unabridge reverses Abridge, given bytes that begin with its sources. The text is no larger than both its arguments
// together, whatever those are.
func Unabridge(untrusted, sources []byte) (text []byte, _ error) {
	r, left := codec.NewReader(untrusted), uint64(len(sources))
	for {
		literal, at, size := r.Bytes(), r.UpTo(uint64(len(sources))), r.UpTo(left)
		if r.Err() != nil || at+size > uint64(len(sources)) || size == 0 && r.Len() > 0 {
			return nil, errAbridged
		}
		if text, left = append(append(text, literal...), sources[at:at+size]...), left-size; size == 0 {
			return text, nil
		}
	}
}
