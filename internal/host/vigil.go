package host

import (
	"bytes"
	"context"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/registry"
)

// awaitRecords returns once the members' records no longer have a digest, or the node does not serve. A stranger may
// not wait.
func (h *Host) awaitRecords(ctx context.Context, digest []byte) {
	caller, _ := rpcserver.Caller(ctx)
	own := h.config.Sightings.Key
	isNode := own != nil && caller == identity.Public(own) ||
		h.isSibling(caller)
	for ctx.Err() == nil && !h.streams.paused.Load() {
		latest := h.chain.latest.Load()
		if latest == nil || !bytes.Equal(latest.roles.records.digest[:], digest) ||
			!isNode && latest.roles.byKey[registry.Key(caller)] == 0 {
			return
		}
		select {
		case <-latest.superseded:
		case <-time.After(wake.NextBeat()):
		case <-ctx.Done():
		}
	}
}
