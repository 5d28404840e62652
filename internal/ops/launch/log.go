package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

// Logs may share a disk with ledgers, and must not fill it.
const (
	maxLogBytes = 16 << 20
	logCheck    = 10 * time.Second
)

// boundLogs returns when ctx ends.
func (g *Group) boundLogs(ctx context.Context, report func(string)) {
	for ctx.Err() == nil {
		for _, p := range g.Processes() {
			if info, err := os.Stat(p.Log); err != nil || info.Size() <= maxLogBytes {
				continue
			}
			if err := p.rotateLog(); err != nil {
				report(fmt.Sprintf("cannot keep the old part of %s: %v", p.Log, err))
			}
		}
		wake.Sleep(ctx, logCheck)
	}
}

// rotateLog copies and truncates, because the process keeps the file open. It truncates even if the
// copy fails, as it will on a full disk.
func (p *Process) rotateLog() error {
	log, err := os.OpenFile(p.Log, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer log.Close()
	old, err := os.OpenFile(p.Log+".1", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		_, err = io.Copy(old, log)
		err = errors.Join(err, old.Close())
	}
	p.logFrom.Store(0)
	return errors.Join(err, log.Truncate(0))
}
