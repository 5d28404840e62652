package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"strings"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// mostUploadBytes is the most that a bucket takes as one object. Nothing else bounds a block's writes.
const mostUploadBytes = 5 << 30

// Recovery is the folder of an archive from which a ledger is rebuilt. Unlike a span's, its objects are deleted once
// later ones have made them needless. Any node can write anything there. It is safe for concurrent use.
type Recovery struct {
	archive *Archive
	prefix  string
}

// Object is one version of what a Recovery has under a name.
type Object struct {
	Name    string
	version string
	store   int
}

// Recovery does no I/O.
func (a *Archive) Recovery() Recovery { return Recovery{a, a.ledger + ".recovery/"} }

// Archive is the one that has the folder.
func (r Recovery) Archive() *Archive { return r.archive }

// StoreOf returns the one in which a listing has found an object.
func (r Recovery) StoreOf(o Object) *Archive { return r.archive.Stores()[max(o.store, 1)-1] }

// IsCorroborated reports whether a listing has found some objects in more stores than may be faulty nodes'.
func (r Recovery) IsCorroborated(listed []Object) bool {
	stores := map[int]bool{}
	for _, o := range listed {
		stores[o.store] = true
	}
	return len(stores) > quorum.Faulty(len(r.archive.Stores()))
}

// Readers stands for the nodes that can open what Put writes.
func (r Recovery) Readers() string { return r.archive.Readers() }

// List returns the objects and the folders, of one folder, that have a prefix. With versions, those include what has
// been overwritten or deleted.
func (r Recovery) List(ctx context.Context, prefix string, versions bool) (found []Object, _ error) {
	objects, err := r.archive.list(ctx, r.prefix+prefix, versions)
	for _, o := range objects {
		if !strings.HasSuffix(o.name, unfinishedSuffix) {
			name := strings.TrimSuffix(strings.TrimPrefix(o.name, r.prefix), "/")
			found = append(found, Object{name, o.version, o.store})
		}
	}
	return found, err
}

// Put returns once an object that the ledger's present nodes can open is durable. Its content may come in pieces.
func (r Recovery) Put(ctx context.Context, name string, content ...[]byte) error {
	return r.put(ctx, name, r.wrap(name, content))
}

func (r Recovery) wrap(name string, content [][]byte) []byte {
	key := make([]byte, keyBytes)
	_, _ = rand.Read(key) // It never fails.
	return r.archive.wrap(r.archive.presentReaders(), key, r.prefix+name, content...)
}

// PutUnder is Put for an object that whoever has a key can open.
func (r Recovery) PutUnder(ctx context.Context, name string, key [keyBytes]byte, content []byte) error {
	return r.put(ctx, name, seal(key[:], r.prefix+name, content))
}

func (r Recovery) put(ctx context.Context, name string, sealed []byte) error {
	return r.about(name, r.archive.bucket.put(ctx, r.prefix+name, sealed))
}

// Get reads what Put wrote, if that is no larger than a manifest.
func (r Recovery) Get(ctx context.Context, o Object) ([]byte, error) {
	return r.get(ctx, o, mostHeavyBytes, r.unwrap)
}

// GetAnySize is Get for whatever Put can write.
func (r Recovery) GetAnySize(ctx context.Context, o Object) ([]byte, error) {
	return r.get(ctx, o, mostUploadBytes, r.unwrap)
}

func (r Recovery) unwrap(stored []byte) (sealed, key []byte) {
	sealed, key, _ = r.archive.unwrap(stored)
	return sealed, key
}

// GetUnder reads what PutUnder wrote.
func (r Recovery) GetUnder(ctx context.Context, o Object, key [keyBytes]byte) ([]byte, error) {
	return r.get(ctx, o, mostHeavyBytes, under(key))
}

// A splitter finds a stored object's sealed content, and its key.
type splitter func(stored []byte) (sealed, key []byte)

func under(key [keyBytes]byte) splitter {
	return func(stored []byte) (_, _ []byte) { return stored, key[:] }
}

func (r Recovery) get(ctx context.Context, o Object, mostBytes int64, split splitter) ([]byte, error) {
	content, err := getHeavy(ctx, r.archive.bucket, object{r.prefix + o.Name, o.version, o.store}, mostBytes)
	if err == nil && !bytes.HasPrefix(content, []byte(wrappedLine)) && !bytes.HasPrefix(content, []byte(sealedLine)) {
		err = ErrJunk
	}
	if err == nil {
		sealed, key := split(content)
		content, err = unseal(key, r.prefix+o.Name, sealed)
	}
	return content, r.about(o.Name, err)
}

// Remove deletes an object, if there is one. A bucket with versions still keeps it.
func (r Recovery) Remove(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, silenceLimit, errSilent)
	defer cancel()
	return r.about(name, r.archive.bucket.remove(ctx, r.prefix+name))
}

func (r Recovery) about(name string, err error) error {
	if err == nil {
		return nil
	}
	return objectError(r.prefix+name, err)
}
