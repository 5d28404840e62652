package host

import (
	"context"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// archiveFor tells the ledger's other nodes where its archive is, and anyone else only whether it has one.
func (h *Host) archiveFor(ctx context.Context) *memberv1.Archive {
	caller, _ := rpcserver.Caller(ctx)
	sibling := h.isSibling(caller)
	if past := h.config.History; sibling || past.Place == "" {
		return &memberv1.Archive{Place: past.Place, Versioned: past.Versioned, OffSite: past.OffSite}
	}
	return &memberv1.Archive{Place: netfile.WithheldArchive}
}
