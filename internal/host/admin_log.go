package host

import (
	"context"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/registry"
)

func (s service) AdminLog(ctx context.Context, request *ledgerv1.AdminLogRequest) (*ledgerv1.AdminLogResponse, error) {
	caller, _ := rpcserver.Caller(ctx)
	return read(s, func(r reading) (*ledgerv1.AdminLogResponse, error) {
		entries, last := r.AdminLog(request.GetFrom(), listLimit(request.GetLimit()))
		if !r.roles.registry.IsAdmin(registry.Key(caller)) {
			for i, encoded := range entries {
				entry, err := registry.DecodeLogEntry(encoded)
				if err != nil {
					return nil, err
				}
				entries[i] = entry.WithoutUnmadeRecord().Encode()
			}
		}
		return &ledgerv1.AdminLogResponse{Height: r.height, Entries: entries, Last: last}, nil
	})
}
