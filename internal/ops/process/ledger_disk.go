package process

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/stall"
)

// stallLimit is far past any sync of a disk that is only slow.
const stallLimit = 15 * time.Second

// errStalled ends a run whose disk hung, and has now answered.
var errStalled = errors.New("the disk stalled")

// leaveWhileStalled runs a node until its disk hangs. The node then closes its ports, so that its peers stop
// counting it as a signer and its clients move. The run can end only when the disk answers.
func leaveWhileStalled(ctx context.Context, p *process, node func(context.Context) error) error {
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	p.Disk = stall.Watch(vfs.Default, stallLimit, func(path string) {
		p.Logger.Error("the disk does not answer, so this node leaves its ledger until it does", "file", path,
			"waited", stallLimit)
		stop(errStalled)
		p.Ready(false)
	})
	err := node(running)
	endedCleanly := err == nil || errors.Is(err, context.Canceled)
	if endedCleanly && ctx.Err() == nil && errors.Is(context.Cause(running), errStalled) {
		return errStalled
	}
	return err
}
