package bft

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// logger passes CometBFT's log to slog, one level lower: it writes a dozen lines a block as
// information.
type logger struct {
	to *slog.Logger
	// stopping ends with the machine. What CometBFT says after that is about the shutdown itself.
	stopping context.Context
	// fields are formatted only when a line is written, because CometBFT adds some at every step.
	fields []any
	warned *atomic.Pointer[warning]
}

// warning is the last one written.
type warning struct {
	text string
	at   time.Time
}

func newLogger(stopping context.Context, to *slog.Logger) logger {
	return logger{to: to, stopping: stopping, warned: new(atomic.Pointer[warning])}
}

func (logger) Debug(string, ...any)              {}
func (l logger) Info(text string, fields ...any) { l.write(slog.LevelDebug, text, fields) }
func (l logger) Warn(text string, fields ...any) { l.write(slog.LevelInfo, text, fields) }

func (l logger) Error(text string, fields ...any) {
	for _, field := range fields {
		// The driver has checked every vote, so CometBFT refuses one only for coming after its height.
		if err, ok := field.(error); ok && (errors.Is(err, errWithheld) || errors.Is(err, consensus.ErrAddingVote)) {
			l.Info(text, fields...)
			return
		}
	}
	// Some errors come once for every part of a block.
	level, now := slog.LevelWarn, time.Now()
	if last := l.warned.Load(); last != nil && last.text == text && now.Sub(last.at) < time.Second {
		level = slog.LevelDebug
	} else {
		l.warned.Store(&warning{text, now})
	}
	l.write(level, text, fields)
}

func (l logger) With(fields ...any) cmtlog.Logger {
	l.fields = slices.Concat(l.fields, fields)
	return l
}

func (l logger) write(level slog.Level, text string, fields []any) {
	if l.stopping.Err() != nil || !l.to.Enabled(context.Background(), level) {
		return
	}
	all := slices.Concat(l.fields, fields)
	for i, field := range all {
		all[i] = fmt.Sprintf("%.4096s", fmt.Sprint(field)) // some are whole blocks
	}
	l.to.Log(context.Background(), level, text, all...)
}
