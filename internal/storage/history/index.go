package history

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/catalog"
)

// Each key of the index is one of these, a name and a span's number.
const (
	// answerKind is named by a question, and holds the span's blocks that answer it.
	answerKind = 'q'
	// timesKind is named by the latest time up to the span's end, and holds the times of its blocks.
	timesKind = 't'
	// refiledKind has one key, which says that timesKind is named so throughout.
	refiledKind = 'r'
	// indexedKind has no name and no value. It marks a span as indexed.
	indexedKind = 'i'
	// unreadKind has no name, a height in place of the span, and no value. It marks a block that could not be read.
	unreadKind = 'u'
)

// index holds the summaries of whole spans. All of it can be made again, and whatever a crash takes from its end is
// indexed anew.
type index struct{ table }

// openIndex starts afresh if what is there is damaged.
func openIndex(config Config, logger *slog.Logger) (index, error) {
	t, err := openTable(config, config.IndexDir, logger, vfs.FS.RemoveAll, func(t table) error {
		_, err := t.count(indexedKind)
		return errors.Join(err, index{t}.refileTimes())
	})
	return index{t}, err
}

// add indexes a whole span, all at once.
func (x index) add(span uint64, s *catalog.Summary) error {
	batch := x.db.NewBatch()
	defer batch.Close()
	err := errors.Join(x.trouble.err(),
		batch.Set(key(indexedKind, nil, span), nil, nil),
		x.addTimes(batch, span, s.TimesMs))
	for question, blocks := range answersIn(s) {
		err = errors.Join(err, batch.Set(key(answerKind, question.AppendTo(nil), span), number(blocks), nil))
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// answersIn gives the blocks that answer each question. That is a topic in which an empty name stands for any, and
// RolledBack, if false, for either verdict.
func answersIn(s *catalog.Summary) map[catalog.Topic]uint64 {
	answers := map[catalog.Topic]uint64{}
	for t, blocks := range s.Blocks {
		question := t
		for _, question.RolledBack = range []bool{false, t.RolledBack} {
			for _, question.Service = range []string{"", t.Service} {
				for _, question.Peer = range []string{"", t.Peer} {
					answers[question] |= *blocks
				}
			}
		}
	}
	return answers
}

// answers returns the indexed blocks from a height on that answer a question, until it has enough.
func (x index) answers(question catalog.Topic, from uint64, enough int) (heights []uint64, err error) {
	name := question.AppendTo(nil)
	err = x.between(key(answerKind, name, catalog.SpanOf(from)), key(answerKind, name, math.MaxUint64),
		func(entries *pebble.Iterator) {
			for more := entries.First(); more && len(heights) < enough; more = entries.Next() {
				heights = appendHeights(heights, spanIn(entries.Key()), binary.BigEndian.Uint64(entries.Value()), from)
			}
		})
	return heights, err
}

func appendHeights(heights []uint64, span, blocks, from uint64) []uint64 {
	for height := catalog.FirstOf(span); blocks != 0; height, blocks = height+1, blocks>>1 {
		if blocks&1 != 0 && height >= from {
			heights = append(heights, height)
		}
	}
	return heights
}
