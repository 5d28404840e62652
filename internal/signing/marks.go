package signing

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"go.etcd.io/bbolt"
	bberrors "go.etcd.io/bbolt/errors"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/signature"
)

// keptHeights is how far below its highest a key may still sign in a series. A node that has lost its last blocks signs
// them again.
const keptHeights = 256

// The ID is with the marks, so that it is lost with them. idFile is a copy for other processes.
const marksFile, idFile = "marks.db", "id"

var own = []byte("own")

// Marks remember what each key has signed in each of its latest places.
type Marks struct {
	// ID tells these marks from any other signer's.
	ID string
	db *bbolt.DB
}

// OpenMarks opens those in a directory, or makes them. It keeps every other opener out.
func OpenMarks(dir string) (*Marks, error) {
	if err := identity.MakeDirs(dir, 0o700); err != nil {
		return nil, err
	}
	db, err := bbolt.Open(filepath.Join(dir, marksFile), 0o600, &bbolt.Options{Timeout: time.Second})
	if errors.Is(err, bberrors.ErrTimeout) {
		return nil, fmt.Errorf("another ferry-signer is using %s", dir)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, marksFile), err)
	}
	m := &Marks{db: db}
	err = db.Update(func(tx *bbolt.Tx) error {
		bucket, err := tx.CreateBucketIfNotExists(own)
		if err != nil {
			return err
		}
		if m.ID = string(bucket.Get(own)); m.ID == "" {
			m.ID = rand.Text()[:16]
		}
		return bucket.Put(own, []byte(m.ID))
	})
	err = errors.Join(err, renameio.WriteFile(filepath.Join(dir, idFile), []byte(m.ID), 0o600), identity.SyncDir(dir))
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return m, nil
}

// IDIn returns that of the marks in a directory, which may be open.
func IDIn(dir string) (string, error) {
	id, err := os.ReadFile(filepath.Join(dir, idFile))
	return string(id), err
}

// Close releases the directory.
func (m *Marks) Close() error { return m.db.Close() }

// Note returns once it is on the disk that a message is the only one of its place. It allows that one again.
func (m *Marks) Note(key identity.PublicKey, at signature.Place, message []byte) error {
	digest := sha256.Sum256(message)
	place := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, at.Height), at.Step)
	isForgotten := func(place, highest []byte) bool {
		top := binary.BigEndian.Uint64(highest)
		return top > keptHeights && binary.BigEndian.Uint64(place) < top-keptHeights
	}
	return m.db.Update(func(tx *bbolt.Tx) error {
		series, err := tx.CreateBucketIfNotExists(append(key[:], at.Series...))
		if err != nil {
			return err
		}
		highest, _ := series.Cursor().Last()
		if bytes.Compare(place, highest) > 0 {
			highest = place
		}
		if noted := series.Get(place); noted != nil && !bytes.Equal(noted, digest[:]) || isForgotten(place, highest) {
			return fmt.Errorf("height %d: %w", at.Height, signature.ErrContradicts)
		}
		if err := series.Put(place, digest[:]); err != nil {
			return err
		}
		var old [][]byte
		marks := series.Cursor()
		for first, _ := marks.First(); isForgotten(first, highest); first, _ = marks.Next() {
			old = append(old, first)
		}
		for _, place := range old {
			err = errors.Join(err, series.Delete(place))
		}
		return err
	})
}
