package store

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/ferry/internal/wire/codec"
)

const (
	// In Pebble, markKey follows the ledger's keys.
	markKey = "t"
	// heightKey is all the mark that format 1 has.
	heightKey = "h"
)

// mark says what the tables hold. Each checkpoint writes it with them.
type mark struct {
	height uint64
	// whole is a height by which the log has every key that the checkpoint left out.
	whole    uint64
	keyFiles span
	// An import's mark also has where the history ended before it, and the encoded record of its block.
	attested uint64
	imported []byte
}

func (m *mark) encode() []byte {
	return append(codec.AppendUints(nil, m.height, m.whole, m.keyFiles.after, m.keyFiles.last, m.attested),
		m.imported...)
}

func readMark(db *pebble.DB) (mark, error) {
	value, err := PebbleGet(db, []byte(markKey))
	if err != nil {
		return mark{}, err
	}
	if value == nil {
		value, err = PebbleGet(db, []byte(heightKey))
		if value == nil {
			return mark{}, err
		}
		return mark{height: binary.BigEndian.Uint64(value), whole: math.MaxUint64}, nil
	}
	r := codec.NewReader(value)
	m := mark{height: r.Uint(), whole: r.Uint(), keyFiles: span{r.Uint(), r.Uint()}, attested: r.Uint()}
	if r.Len() > 0 {
		m.imported = r.Rest()
	}
	if err := r.Done(); err != nil {
		return mark{}, fmt.Errorf("%w: the mark of the last checkpoint: %w", ErrCorrupt, err)
	}
	return m, nil
}
