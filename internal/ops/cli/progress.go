package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/mattn/go-isatty"
	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/inspect"
)

// progress follows one transfer. It draws a bar if standard error is a terminal.
type progress struct {
	screen      io.Writer
	name        string
	done, total int64
	// furthest is the most that was done, before any attempt went back.
	furthest int64
	drawnAt  time.Time
	wait     time.Duration
	stalled  *time.Timer
	cancel   context.CancelCauseFunc
}

// newProgress returns a context that ends once the transfer has not advanced for the command's --wait.
func newProgress(cmd *cobra.Command, name string, total int64) (context.Context, *progress) {
	ctx, cancel := context.WithCancelCause(cmd.Context())
	p := &progress{screen: io.Discard, name: inspect.Data(name).Printable(), total: total, cancel: cancel}
	if file, is := cmd.ErrOrStderr().(*os.File); is && isatty.IsTerminal(file.Fd()) {
		p.screen = file
	}
	p.wait, _ = cmd.Flags().GetDuration("wait")
	p.stalled = time.AfterFunc(p.wait, func() { cancel(fmt.Errorf("nothing has moved for %v", p.wait)) })
	return ctx, p
}

func (p *progress) set(done int64) {
	const width, redrawEvery = 30, 100 * time.Millisecond
	if p.done = done; done > p.furthest {
		p.furthest = done
		p.stalled.Reset(p.wait)
	}
	if time.Since(p.drawnAt) >= redrawEvery || done == p.total {
		p.drawnAt = time.Now()
		fmt.Fprintf(p.screen, "\r%.24s [%-*s] %s of %s\x1b[K", p.name, width,
			strings.Repeat("=", int(width*done/p.total)),
			humanize.Bytes(uint64(done)), humanize.Bytes(uint64(p.total)))
	}
}

func (p *progress) Write(written []byte) (int, error) {
	p.set(p.done + int64(len(written)))
	return len(written), nil
}

func (p *progress) end() {
	p.stalled.Stop()
	p.cancel(nil)
	fmt.Fprint(p.screen, "\r\x1b[K")
}
