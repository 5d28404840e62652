package host

import (
	"context"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func (s service) AdminLog(_ context.Context, request *ledgerv1.AdminLogRequest) (*ledgerv1.AdminLogResponse, error) {
	return read(s, func(r reading) (*ledgerv1.AdminLogResponse, error) {
		entries, last := r.AdminLog(request.GetFrom(), listLimit(request.GetLimit()))
		return &ledgerv1.AdminLogResponse{Height: r.height, Entries: entries, Last: last}, nil
	})
}
