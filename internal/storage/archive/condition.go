package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
)

// mostSwappedBytes bounds what Swap writes and Read reads.
const mostSwappedBytes = 1 << 20

var (
	// ErrTaken means that a name already holds something else.
	ErrTaken = errors.New("its name is taken")
	// ErrChanged means that an object is no longer at the version that was read.
	ErrChanged = errors.New("it has changed since it was read")
)

// Version stands for what an object held when it was read. Equal contents may have equal versions.
type Version string

// Absent is the Version of a name that is free.
const Absent Version = ""

// Create is Put for a name that is free. It also succeeds if the name has this content, so it may be repeated after
// any failure. It fails with ErrTaken if the name has anything else, or had until a moment ago.
func (r Recovery) Create(ctx context.Context, name string, content ...[]byte) error {
	return r.create(ctx, name, content, r.wrap(name, content), r.unwrap)
}

// CreateUnder is Create for an object that GetUnder reads.
func (r Recovery) CreateUnder(ctx context.Context, name string, key [keyBytes]byte, content []byte) error {
	return r.create(ctx, name, [][]byte{content}, seal(key[:], r.prefix+name, content), under(key))
}

func (r Recovery) create(ctx context.Context, name string, content [][]byte, sealed []byte, split splitter) error {
	if err := r.archive.bucket.swap(ctx, r.prefix+name, Absent, sealed); !errors.Is(err, ErrChanged) {
		return r.about(name, err)
	}
	found, err := r.get(ctx, Object{Name: name}, max(mostObjectBytes, 2*int64(len(sealed))), split)
	if IsLoss(err) || err == nil && !bytes.Equal(found, bytes.Join(content, nil)) {
		return r.about(name, ErrTaken)
	}
	return err
}

// Read returns what Swap last wrote, in one request. It fails with ErrMissing, beside Absent, if the name is free.
func (r Recovery) Read(ctx context.Context, name string) ([]byte, Version, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, silenceLimit, errSilent)
	defer cancel()
	content, version, err := r.archive.bucket.read(ctx, r.prefix+name)
	if err == nil && len(content) > mostSwappedBytes {
		err = ErrJunk
	}
	if err != nil {
		return nil, Absent, r.about(name, err)
	}
	return content, version, nil
}

// Swap writes a small object if it is still at a version, and fails with ErrChanged if not. It also succeeds if the
// object has this very content, so it may be repeated after any failure. The content is not encrypted: nodes that share
// no key can read it.
func (r Recovery) Swap(ctx context.Context, name string, from Version, content []byte) error {
	if len(content) > mostSwappedBytes {
		return r.about(name, fmt.Errorf("it would have %d bytes, and may have %d", len(content), mostSwappedBytes))
	}
	ctx, cancel := context.WithTimeoutCause(ctx, silenceLimit, errSilent)
	defer cancel()
	if err := r.archive.bucket.swap(ctx, r.prefix+name, from, content); !errors.Is(err, ErrChanged) {
		return r.about(name, err)
	}
	found, _, err := r.Read(ctx, name)
	if IsLoss(err) || err == nil && !bytes.Equal(found, content) {
		return r.about(name, ErrChanged)
	}
	return err
}
