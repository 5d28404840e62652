package documents

import (
	"context"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// expireForEver ends services' periods. It never waits for the store.
func (k *Keeper) expireForEver(ctx context.Context) {
	for {
		pause := tidyEvery
		for _, keepMs := range k.gateway.Registry().KeepDocumentsMs {
			pause = min(pause, max(time.Duration(keepMs)*time.Millisecond/10, time.Second))
		}
		if err := k.expire(ctx); err != nil && ctx.Err() == nil {
			k.Logger.Error("cannot end the periods of documents", "error", err)
			pause = lastRetry
		}
		select {
		case <-k.chores:
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

// expire asks the ledger, whose own clock decides, to erase what is past its service's period.
func (k *Keeper) expire(ctx context.Context) error {
	if len(k.gateway.Registry().KeepDocumentsMs) == 0 {
		return nil
	}
	for by := time.Now().UnixMilli(); ; by = min(by, k.gateway.LedgerTime().UnixMilli()) {
		res, err := k.read(ctx, &ledgerv1.DocumentsRequest{ExpiredByUnixMs: by})
		for _, service := range res.GetExpired() {
			if failure := k.own(ctx, service, txn.Expire, 0, nil).Failure; failure != nil {
				return failed(failure)
			}
		}
		// Erasures wake the loop again, for any that are left. Under rules 7 an operation may erase nothing, and leave
		// some.
		if len(res.GetExpired()) == 0 || k.gateway.Registry().InForce().Rules >= registry.GuardedRules {
			return err
		}
	}
}
