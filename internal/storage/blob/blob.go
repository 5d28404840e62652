// Package blob is the bucket or directory in which a member's gateways keep its documents. Unlike the archive, it lets
// its users destroy what it has, so it takes credentials of its own and no node has them.
package blob

import (
	"context"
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
// the store says that it lacks an object, and syscall.ENOSPC if it is full.
type Store interface {
	// Put returns once the object is durable. It appears whole or not at all.
	Put(ctx context.Context, name string, content []byte) error
	// Get fills as much of a buffer as the object does.
	Get(ctx context.Context, name string, buffer []byte) ([]byte, error)
	// List returns all that is in a folder, at any depth, or fails.
	List(ctx context.Context, folder string) ([]Object, error)
	// Destroy leaves no version of anything in a folder.
	Destroy(ctx context.Context, folder string) error
}

// Open returns a ledger's folder in a directory, or at a bucket's URL. It does no I/O.
func Open(location, ledger string) (Store, error) {
	if !strings.Contains(location, "://") {
		return directory{location, ledger}, nil
	}
	address, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	return openBucket(address.JoinPath(ledger))
}
