package archive

import (
	"context"
	"errors"
	"io"
	"os"
)

var errRehearsal = errors.New("a rehearsal writes nothing to the archive")

// rehearsed is a store as a rehearsal has it. It has no way to write there: what it writes goes to a directory of its
// own, and hides whatever the store has under that name.
type rehearsed struct {
	store readOnly
	// own is nil for a command, which has nothing to write.
	own bucket
}

// readOnly is the part of a bucket that changes nothing.
type readOnly interface {
	read(ctx context.Context, name string) ([]byte, Version, error)
	open(ctx context.Context, o object) (io.ReadCloser, int64, error)
	list(ctx context.Context, prefix string, versions bool, each func(object) error) error
}

// Rehearsal says how an archive is opened for one.
type Rehearsal struct {
	// Dir takes all that is written. If it is empty, every write fails.
	Dir string
}

func (r *Rehearsal) over(store bucket) (bucket, error) {
	switch {
	case r == nil:
		return store, nil
	case r.Dir == "":
		return rehearsed{store: store}, nil
	}
	return rehearsed{store, openDirectory(r.Dir)}, os.MkdirAll(r.Dir, 0o700)
}

func (r rehearsed) put(ctx context.Context, name string, content []byte) error {
	if r.own == nil {
		return errRehearsal
	}
	return r.own.put(ctx, name, content)
}

// swap makes the rehearsal's own object if it is the store's that is at the version.
func (r rehearsed) swap(ctx context.Context, name string, from Version, content []byte) error {
	if r.own == nil {
		return errRehearsal
	}
	if _, _, err := r.own.read(ctx, name); errors.Is(err, ErrMissing) {
		_, version, err := r.store.read(ctx, name)
		if errors.Is(err, ErrMissing) {
			version = Absent
		} else if err != nil {
			return err
		}
		if version != from {
			return ErrChanged
		}
		from = Absent
	}
	return r.own.swap(ctx, name, from, content)
}

func (r rehearsed) remove(ctx context.Context, name string) error {
	if r.own == nil {
		return errRehearsal
	}
	return r.own.remove(ctx, name)
}

// probe passes, since nothing here can destroy what the store has.
func (rehearsed) probe(context.Context, string) error { return nil }

func (r rehearsed) read(ctx context.Context, name string) ([]byte, Version, error) {
	if r.own != nil {
		if content, version, err := r.own.read(ctx, name); !errors.Is(err, ErrMissing) {
			return content, version, err
		}
	}
	return r.store.read(ctx, name)
}

func (r rehearsed) open(ctx context.Context, o object) (io.ReadCloser, int64, error) {
	if r.own != nil && o.version == "" {
		if content, size, err := r.own.open(ctx, o); !errors.Is(err, ErrMissing) {
			return content, size, err
		}
	}
	return r.store.open(ctx, o)
}

func (r rehearsed) list(ctx context.Context, prefix string, versions bool, each func(object) error) error {
	if r.own != nil {
		if err := r.own.list(ctx, prefix, versions, each); err != nil {
			return err
		}
	}
	return r.store.list(ctx, prefix, versions, each)
}
