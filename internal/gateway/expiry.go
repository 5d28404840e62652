package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/wire/registry"
)

// errExpired ends a token's requests at the expiry that the gateway knows of, which a later block may have moved.
var errExpired = cause.Error(cause.Unavailable("the token's expiry has changed; send the request again"))

// judgeExpiry has a request that ended so told what a new one would be, if that would be refused.
func (g *gateway) judgeExpiry(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		err := next(ctx, spec, stream)
		if errors.Is(err, errExpired) {
			if _, failure := g.authenticate(ctx); failure != nil {
				return cause.Error(failure)
			}
		}
		return err
	}
}

// expiry installs a registry without the tokens that have expired, and again whenever another does.
type expiry struct {
	mu     sync.Mutex
	latest *registry.Registry
	timer  *time.Timer
}

// install takes the registry of a later block, or nil to look at the clock again.
func (g *gateway) install(later *registry.Registry) {
	e := &g.expiry
	e.mu.Lock()
	defer e.mu.Unlock()
	if later != nil {
		e.latest = later
	}
	if e.timer != nil {
		e.timer.Stop()
	}
	live, expired, nowMs := *e.latest, map[registry.Key]bool{}, time.Now().UnixMilli()
	live.Tokens = nil
	var ends []int64
	for _, token := range e.latest.Tokens {
		if token.Expired(nowMs) {
			expired[token.Credential()] = true
			continue
		}
		if live.Tokens = append(live.Tokens, token); token.ExpiresMs != 0 {
			ends = append(ends, token.ExpiresMs)
		}
	}
	g.replace(&live, expired)
	if len(ends) > 0 && g.life.Err() == nil {
		// A timer does not follow a clock that is set, or a machine that sleeps.
		wait := time.Duration(min(slices.Min(ends)-nowMs, time.Minute.Milliseconds())) * time.Millisecond
		e.timer = time.AfterFunc(wait, func() { g.install(nil) })
	}
}
