// Package blob is the bucket or directory in which a member's gateways keep its documents. Unlike the archive, it lets
// its users destroy what it has, so it takes credentials of its own and no node has them.
package blob

import (
	"context"
	"errors"
	"net/url"
	"strings"
	"time"
)

// Object is an entry of a listing.
type Object struct {
	Name    string
	Size    int64
	Written time.Time
}

// Store keeps objects under names with slashes. A folder's name ends with one. An error matches fs.ErrNotExist only if
// the store says that it lacks an object, and syscall.ENOSPC if it is full. A Put or Get fails once the store has been
// silent for under a minute, so it needs no deadline that a narrow link could miss.
type Store interface {
	// Put returns once the object is durable. It appears whole or not at all.
	Put(ctx context.Context, name string, content []byte) error
	// Get fills as much of a buffer as the object does. After an error, both may still be using their buffer.
	Get(ctx context.Context, name string, buffer []byte) ([]byte, error)
	// List returns all that is in a folder, at any depth, or fails.
	List(ctx context.Context, folder string) ([]Object, error)
	// Destroy leaves no version of anything in a folder.
	Destroy(ctx context.Context, folder string) error
}

// MarkName is that of the object which says whose a store is.
const MarkName = "~store"

// ErrUnmarked says that a place has no such object.
var ErrUnmarked = errors.New("it has no mark")

// Place is where a store should be. It may turn out to be a bare mount point, or another's store.
type Place interface {
	Store
	// Mark returns ErrUnmarked if there is none.
	Mark(ctx context.Context) (string, error)
	SetMark(ctx context.Context, mark string) error
	// IsEmpty reports whether it has no object at all.
	IsEmpty(ctx context.Context) (bool, error)
	// Try writes an object and destroys it, and returns the time that the store gave it.
	Try(ctx context.Context) (time.Time, error)
}

const markBytes = 1 << 10

// Open returns a ledger's folder in a directory, or at a bucket's URL. It does no I/O.
func Open(location, ledger string) (Place, error) {
	if !strings.Contains(location, "://") {
		return newDirectory(location, ledger), nil
	}
	address, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	return openBucket(address.JoinPath(ledger))
}
