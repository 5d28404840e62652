package webhook

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/bbolt"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// pageMessages bounds what a pair holds in memory, and what a crash makes it deliver again.
const pageMessages, pageBytes = 256, 1 << 20

// A spool keeps the streams' cursors with the requests that are yet to be delivered. So the streams go on while one
// pair's requests fail. The service's bucket has the cursors, and a bucket for each pair.
type spool struct {
	db      *bbolt.DB
	service []byte
}

// spooled is a stored message.
type spooled struct {
	ID   string          `json:"id"`
	Made time.Time       `json:"made"`
	Body json.RawMessage `json:"body"`
}

func openSpool(path, service string) (*spool, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return nil, fmt.Errorf("opening %s, which each copy needs for itself: %w", path, err)
	}
	db.MaxBatchDelay = time.Millisecond
	s := &spool{db, []byte(service)}
	return s, db.Update(func(tx *bbolt.Tx) error { _, err := tx.CreateBucketIfNotExists(s.service); return err })
}

// cursor returns a stream's stored cursor, or else stores the first.
func (s *spool) cursor(stream string, first func() (*ferryv1.Cursor, error)) (cursor *ferryv1.Cursor, err error) {
	err = s.db.View(func(tx *bbolt.Tx) error {
		stored := tx.Bucket(s.service).Get([]byte(stream))
		if stored == nil {
			return nil
		}
		cursor = new(ferryv1.Cursor)
		return proto.Unmarshal(stored, cursor)
	})
	if err != nil || cursor != nil {
		return cursor, err
	}
	if cursor, err = first(); err != nil {
		return nil, err
	}
	return cursor, s.add(stream, nil, cursor)
}

func (s *spool) add(stream string, messages []message, next *ferryv1.Cursor) error {
	return s.db.Batch(func(tx *bbolt.Tx) error {
		service := tx.Bucket(s.service)
		for _, m := range messages {
			if err := push(service, m); err != nil {
				return err
			}
		}
		cursor, err := proto.Marshal(next)
		if err != nil {
			return err
		}
		return service.Put([]byte(stream), cursor)
	})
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
	value, err := json.Marshal(spooled{m.id, m.made, m.body})
	if err != nil {
		return err
	}
	return queue.Put(binary.BigEndian.AppendUint64(nil, place), value)
}

func (s *spool) pairs() (names []string, err error) {
	err = s.db.View(func(tx *bbolt.Tx) error {
		return tx.Bucket(s.service).ForEachBucket(func(name []byte) error {
			names = append(names, string(name))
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
			page, size = append(page, message{pair, m.ID, m.Body, m.Made}), size+len(value)
			_, value = entries.Next()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

// drop removes so many of a pair's first messages.
func (s *spool) drop(pair string, count int) error {
	return s.db.Batch(func(tx *bbolt.Tx) error {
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
