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
	// ErrUnderSecret is the ErrDamaged of a manifest under the shared secret, for a node that has none. It may be true.
	ErrUnderSecret = fmt.Errorf("%w, and this node has no archive.key", ErrDamaged)
	// ErrHole is the ErrDamaged of a block that no node could read when its run was written.
	ErrHole = fmt.Errorf("the block was damaged on every node before it was archived, so %w", ErrDamaged)

	errNoSecret = errors.New("it needs the ledger's archive.key, which this node lacks")
)

// IsLoss tells an archive that lacks something from one that does not answer.
func IsLoss(err error) bool { return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) }

// bucket keeps objects under names with slashes.
type bucket interface {
	// put returns once the object is durable. It appears whole or not at all.
	put(ctx context.Context, name string, content []byte) error
	// open fails with ErrMissing if there is no such object. The size is negative if the store does not say.
	open(ctx context.Context, name string) (object io.ReadCloser, size int64, err error)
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
func get(ctx context.Context, from bucket, name string, mostBytes int64) ([]byte, error) {
	object, size, err := openWatched(ctx, from, name)
	if err != nil {
		return nil, err
	}
	defer object.Close()
	content := bytes.NewBuffer(make([]byte, 0, min(max(size, 0), mostBytes)+bytes.MinRead))
	_, err = content.ReadFrom(io.LimitReader(object, mostBytes))
	return content.Bytes(), err
}
