package webhook

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/connect"
)

// pageMessages bounds what a pair holds in memory, and what a crash makes it deliver again.
const pageMessages, pageBytes = 256, 1 << 20

const replayKey = "replay"

// A spool keeps the streams' cursors with the requests that are yet to be delivered. So the streams go on while one
// pair's requests fail. The service's bucket has the cursors, the end of the last replay, and a bucket for each pair.
type spool struct {
	db      *bbolt.DB
	service []byte
	// waiting counts the messages.
	waiting atomic.Int64
	// most is how many bytes they may take.
	most int64
}

// spooled is a stored message.
type spooled struct {
	ID   string          `json:"id"`
	Made time.Time       `json:"made"`
	Body json.RawMessage `json:"body"`
	// Height is 0 in files of 0.5.0.
	Height uint64 `json:"height"`
}

func openSpool(path, service string) (*spool, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if err := checkLength(path); err != nil {
		return nil, err
	}
	db, err := openFile(path, false)
	if err != nil {
		return nil, err
	}
	db.MaxBatchDelay = time.Millisecond
	s := &spool{db: db, service: []byte(service), most: mostSpooledBytes}
	return s, db.Update(func(tx *bbolt.Tx) error { _, err := tx.CreateBucketIfNotExists(s.service); return err })
}

func openFile(path string, readOnly bool) (*bbolt.DB, error) {
	db, err := bbolt.Open(path, 0o600,
		&bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType, ReadOnly: readOnly})
	if err != nil {
		return nil, fmt.Errorf("opening %s, which each copy needs for itself: %w", path, err)
	}
	return db, nil
}

// checkLength refuses a file that lacks some of its pages, since reading those would end the process. Opening a file
// only to read looks at none but the first two.
func checkLength(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	} else if err != nil {
		return err
	}
	db, err := openFile(path, true)
	if err != nil {
		return err
	}
	return errors.Join(db.View(func(tx *bbolt.Tx) error {
		if info.Size() >= tx.Size() {
			return nil
		}
		return fmt.Errorf("%s is cut short, at %d of %d bytes: remove it, and give --from-block with a block before "+
			"any request that is undelivered", path, info.Size(), tx.Size())
	}), db.Close())
}

// cursor returns a stream's stored cursor, or nil.
func (s *spool) cursor(stream string) (cursor *ferryv1.Cursor, err error) {
	err = s.db.View(func(tx *bbolt.Tx) error {
		stored := tx.Bucket(s.service).Get([]byte(stream))
		if stored == nil {
			return nil
		}
		cursor = new(ferryv1.Cursor)
		return proto.Unmarshal(stored, cursor)
	})
	return cursor, err
}

func (s *spool) add(stream string, messages []message, next *ferryv1.Cursor) error {
	if len(messages) > 0 && !s.hasRoom() {
		return errFull
	}
	return s.db.Batch(func(tx *bbolt.Tx) error {
		tx.OnCommit(func() { s.waiting.Add(int64(len(messages))) })
		service := tx.Bucket(s.service)
		for _, m := range messages {
			if err := push(service, m); err != nil {
				return err
			}
		}
		return putCursor(service, stream, next)
	})
}

func putCursor(service *bbolt.Bucket, stream string, cursor *ferryv1.Cursor) error {
	value, err := proto.Marshal(cursor)
	if err != nil {
		return err
	}
	return service.Put([]byte(stream), value)
}

// rewind puts streams at the starts of blocks. It drops the requests that they will bring again, which would otherwise
// come before earlier ones. If until is set, that begins a replay which ends with that block.
func (s *spool) rewind(cursors map[string]*ferryv1.Cursor, until uint64) error {
	return s.db.Update(func(tx *bbolt.Tx) error {
		service := tx.Bucket(s.service)
		if until > 0 {
			if err := service.Put([]byte(replayKey), binary.BigEndian.AppendUint64(nil, until)); err != nil {
				return err
			}
		}
		for stream, cursor := range cursors {
			if err := putCursor(service, stream, cursor); err != nil {
				return err
			}
		}
		return dropAllFrom(service, cursors)
	})
}

// checkRewind returns the error that rewind would, and changes nothing.
func (s *spool) checkRewind(cursors map[string]*ferryv1.Cursor) error {
	tx, err := s.db.Begin(true)
	if err != nil {
		return err
	}
	return errors.Join(dropAllFrom(tx.Bucket(s.service), cursors), tx.Rollback())
}

// dropAllFrom removes the messages that the streams will bring again from these cursors.
func dropAllFrom(service *bbolt.Bucket, cursors map[string]*ferryv1.Cursor) error {
	return service.ForEachBucket(func(pair []byte) error {
		_, incoming, err := connect.ParsePair(string(pair))
		from := cursors[outcomes]
		if incoming {
			from = cursors[verdicts]
		}
		if err != nil || from == nil {
			return err
		}
		return dropFrom(service.Bucket(pair), from.Height)
	})
}

// dropFrom removes a pair's last messages, from a block on, and gives their places again. It fails at one whose block
// is unknown, which might be lost if it went and out of order if it stayed.
func dropFrom(queue *bbolt.Bucket, height uint64) error {
	for place := queue.Sequence(); ; place-- {
		key := binary.BigEndian.AppendUint64(nil, place)
		value := queue.Get(key)
		if value == nil {
			return queue.SetSequence(place)
		}
		var m spooled
		switch err := json.Unmarshal(value, &m); {
		case err != nil:
			return err
		case m.Height == 0 && height > 1:
			return fmt.Errorf("%s has undelivered requests from an earlier release, whose blocks are unknown: leave "+
				"--from-block out, or give 1 if the service's data has been put back", queue.Tx().DB().Path())
		case m.Height > 0 && m.Height < height:
			return queue.SetSequence(place)
		}
		if err := queue.Delete(key); err != nil {
			return err
		}
	}
}

// replayEnd returns the last block of the last replay, or 0.
func (s *spool) replayEnd() (until uint64, err error) {
	err = s.db.View(func(tx *bbolt.Tx) error {
		if stored := tx.Bucket(s.service).Get([]byte(replayKey)); stored != nil {
			until = binary.BigEndian.Uint64(stored)
		}
		return nil
	})
	return until, err
}

// owesUpTo reports whether any message from a block or an earlier one is undelivered.
func (s *spool) owesUpTo(height uint64) (owed bool, err error) {
	err = s.db.View(func(tx *bbolt.Tx) error {
		service := tx.Bucket(s.service)
		return service.ForEachBucket(func(pair []byte) error {
			_, first := service.Bucket(pair).Cursor().First()
			if owed || first == nil {
				return nil
			}
			var m spooled
			err := json.Unmarshal(first, &m)
			owed = m.Height <= height
			return err
		})
	})
	return owed, err
}

func push(service *bbolt.Bucket, m message) error {
	queue, err := service.CreateBucketIfNotExists([]byte(m.pair))
	if err != nil {
		return err
	}
	place, err := queue.NextSequence()
	if err != nil {
		return err
	}
	value, err := json.Marshal(spooled{m.id, m.made, m.body, m.height})
	if err != nil {
		return err
	}
	return queue.Put(binary.BigEndian.AppendUint64(nil, place), value)
}

// pairs counts the messages too, so it comes after any rewind and before all else.
func (s *spool) pairs() (names []string, err error) {
	err = s.db.View(func(tx *bbolt.Tx) error {
		return tx.Bucket(s.service).ForEachBucket(func(name []byte) error {
			names = append(names, string(name))
			s.waiting.Add(int64(tx.Bucket(s.service).Bucket(name).Stats().KeyN))
			return nil
		})
	})
	return names, err
}

// read returns a pair's first messages.
func (s *spool) read(pair string) (page []message, err error) {
	err = s.db.View(func(tx *bbolt.Tx) error {
		queue := tx.Bucket(s.service).Bucket([]byte(pair))
		if queue == nil {
			return nil
		}
		size, entries := 0, queue.Cursor()
		for _, value := entries.First(); value != nil && len(page) < pageMessages && size < pageBytes; {
			var m spooled
			if err := json.Unmarshal(value, &m); err != nil {
				return err
			}
			page, size = append(page, message{pair, m.ID, unescaped(m.Body), m.Made, m.Height}), size+len(value)
			_, value = entries.Next()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

// nextVerdict returns the index of a pair's first undelivered verdict, or 0. The end of a deferred call does not count.
func (s *spool) nextVerdict(pair string) (index uint64, err error) {
	err = s.db.View(func(tx *bbolt.Tx) error {
		queue := tx.Bucket(s.service).Bucket([]byte(pair))
		if queue == nil {
			return nil
		}
		entries := queue.Cursor()
		for _, value := entries.First(); value != nil && index == 0; _, value = entries.Next() {
			var m struct{ Body struct{ Data data } }
			if err := json.Unmarshal(value, &m); err != nil {
				return err
			} else if !m.Body.Data.WasPending {
				index = m.Body.Data.Index
			}
		}
		return nil
	})
	return index, err
}

// drop removes so many of a pair's first messages.
func (s *spool) drop(pair string, count int) error {
	return s.db.Batch(func(tx *bbolt.Tx) error {
		tx.OnCommit(func() { s.waiting.Add(-int64(count)) })
		queue := tx.Bucket(s.service).Bucket([]byte(pair))
		first, _ := queue.Cursor().First()
		from := binary.BigEndian.Uint64(first)
		for place := from; place < from+uint64(count); place++ {
			if err := queue.Delete(binary.BigEndian.AppendUint64(nil, place)); err != nil {
				return err
			}
		}
		return nil
	})
}
