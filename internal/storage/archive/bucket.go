package archive

import (
	"context"
	"errors"
	"io"
)

var (
	// ErrMissing means that the archive answers, and does not have an object.
	ErrMissing = errors.New("it is missing")
	// ErrDamaged means that an object is not what was written, or was written with another key.
	ErrDamaged = errors.New("it is damaged, or was written with another key")
)

// bucket keeps objects under names with slashes.
type bucket interface {
	// put returns once the object is durable. It appears whole or not at all.
	put(ctx context.Context, name string, content []byte) error
	// open fails with ErrMissing if there is no such object.
	open(ctx context.Context, name string) (io.ReadCloser, error)
}

func (a *Archive) get(ctx context.Context, name string) ([]byte, error) {
	object, err := a.bucket.open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(io.LimitReader(object, mostObjectBytes))
}
