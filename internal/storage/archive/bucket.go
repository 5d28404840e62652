package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
)

var (
	// ErrMissing means that the archive answers, and does not have an object.
	ErrMissing = errors.New("it is missing")
	// ErrDamaged means that an object is not what was written, or was written with another key.
	ErrDamaged = errors.New("it is damaged, or was written with another key")
	// ErrHole is the ErrDamaged of a block that no node could read when an earlier release archived its span.
	ErrHole = fmt.Errorf("the block was damaged on every node before it was archived, so %w", ErrDamaged)
	// ErrJunk is the ErrDamaged of an object that does not even begin as an archive's do.
	ErrJunk = fmt.Errorf("it does not have the archive's format, so %w", ErrDamaged)
	// ErrDestructible means that a node's credentials can destroy what the archive has.
	ErrDestructible = errors.New("any node can destroy what is in the archive")
)

// IsLoss tells an archive that lacks something from one that does not answer.
func IsLoss(err error) bool { return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) }

// object is one version of what has a name. An empty version is the present one.
type object struct {
	name, version string
	// store counts from one among those of a spread. It is zero if any will do.
	store int
}

// bucket keeps objects under names with slashes.
type bucket interface {
	// put returns once the object is durable. It appears whole or not at all.
	put(ctx context.Context, name string, content []byte) error
	// swap is put for a name that is at a version. It fails with ErrChanged if not, once what the name has is durable.
	swap(ctx context.Context, name string, from Version, content []byte) error
	// read returns an object's version, and up to one byte over mostSwappedBytes of it.
	read(ctx context.Context, name string) ([]byte, Version, error)
	// open fails with ErrMissing if there is no such object. The size is negative if the store does not say.
	open(ctx context.Context, o object) (content io.ReadCloser, size int64, err error)
	// list gives each the objects of one folder that have a prefix, and if asked every version that is kept of them. It
	// fails unless it has given all.
	list(ctx context.Context, prefix string, versions bool, each func(object) error) error
	// remove deletes the present version of an object, if there is one.
	remove(ctx context.Context, name string) error
	// probe writes an object and tries to destroy it. It fails with ErrDestructible if it could.
	probe(ctx context.Context, name string) error
}

func openBucket(location string) (bucket, error) {
	if !strings.Contains(location, "://") {
		return openDirectory(location), nil
	}
	address, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	return openS3(address)
}

// get reads at most so many bytes of an object, into memory that is allocated once.
func get(ctx context.Context, from bucket, o object, mostBytes int64) ([]byte, error) {
	opened, size, err := openWatched(ctx, from, o)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	content := bytes.NewBuffer(make([]byte, 0, min(max(size, 0), mostBytes)+bytes.MinRead))
	_, err = content.ReadFrom(io.LimitReader(opened, mostBytes))
	return content.Bytes(), err
}

// KeepsVersions returns nil once this node has tried to destroy an object of its own, and could still read it. It fails
// with ErrDestructible if the archive would let it.
func (a *Archive) KeepsVersions(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, silenceLimit, errSilent)
	defer cancel()
	return a.bucket.probe(ctx, fmt.Sprintf("%s/probe-%.8x", a.ledger, a.self[:]))
}
