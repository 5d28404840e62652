package rpcserver

import (
	"context"
	"log/slog"
	"strings"
)

// serverLog grades what net/http logs. A handler's panic is an error. The rest is broken handshakes
// and connections, which any stranger can cause at any rate, so it shows only when debugging.
type serverLog struct{ slog.Handler }

func (l serverLog) Handle(ctx context.Context, record slog.Record) error {
	if !strings.Contains(record.Message, "panic serving") {
		record.Level = slog.LevelDebug
	}
	if !l.Enabled(ctx, record.Level) {
		return nil
	}
	return l.Handler.Handle(ctx, record)
}
