package documents

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

// health is what the gateway knows to be wrong with the store.
type health struct {
	// failure is that of the last trial.
	failure atomic.Pointer[error]
	// behind counts the erasures that the gateway has yet to try, and owed those that the store would not do.
	behind, owed atomic.Uint64
}

// watchForEver tries the store whenever a request has failed, and then until it works.
func (k *Keeper) watchForEver(ctx context.Context) {
	for {
		select {
		case <-k.store.failing:
		case <-ctx.Done():
			return
		}
		for pauses := (wake.Backoff{First: time.Second, Most: tidyEvery / 4}); ; {
			_, err := k.store.try(ctx)
			if _, ofLedger := errors.AsType[failureError](err); !ofLedger && ctx.Err() == nil {
				if was := k.health.failure.Swap(&err); err != nil && (was == nil || *was == nil) {
					k.Logger.Error("the store of documents cannot be used", "error", err)
				}
			}
			if !pauses.Wait(ctx) || err == nil {
				break
			}
		}
	}
}

// Trouble says what is wrong with the store, or is "". Anyone may read it, so it names no place and no document.
func (k *Keeper) Trouble() string {
	var err error
	if failure := k.health.failure.Load(); failure != nil {
		err = *failure
	}
	switch owed := k.health.owed.Load(); {
	case errors.Is(err, errAway), errors.Is(err, errForeign):
		return "the store of documents cannot be used: " + err.Error()
	case isFull(err):
		return "the store of documents is full"
	case err != nil:
		return "the store of documents does not take and destroy objects"
	case owed > 0:
		return fmt.Sprintf("the store still has erased documents, which it will not destroy: %d", owed)
	}
	return ""
}
