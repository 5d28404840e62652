package archive

import (
	"context"
	"errors"
	"time"
)

// mostListedBytes bounds the memory of a listing, since any node can add objects. It holds over a million of Ferry's
// names. Tests lower it.
var mostListedBytes = 256 << 20

// listedBytes is what an object takes beside its name and version.
const listedBytes = 64

var errCrowded = errors.New("too many objects have such a name to list them all")

// list returns every object of one folder that has a prefix, or fails. It may take as long as names keep coming.
func (a *Archive) list(ctx context.Context, prefix string, versions bool) ([]object, error) {
	found, err := a.listOnce(ctx, prefix, versions)
	for cuts := 0; isCut(err) && cuts < mostCuts; cuts++ {
		found, err = a.listOnce(ctx, prefix, versions)
	}
	return found, err
}

func (a *Archive) listOnce(ctx context.Context, prefix string, versions bool) (found []object, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(silenceLimit, func() { cancel(errSilent) })
	defer silence.Stop()
	size := 0
	if err := a.bucket.list(ctx, prefix, versions, func(o object) error {
		silence.Reset(silenceLimit)
		if size += listedBytes + len(o.name) + len(o.version); size > mostListedBytes {
			return errCrowded
		}
		found = append(found, o)
		return nil
	}); versions && a.former && IsDenial(err) {
		return a.list(ctx, prefix, false)
	} else if err != nil {
		return nil, objectError(prefix+"*", err)
	}
	return found, nil
}
