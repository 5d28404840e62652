package archive

import (
	"context"
	"errors"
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
	// get fails with ErrMissing if there is no such object.
	get(ctx context.Context, name string) ([]byte, error)
}
