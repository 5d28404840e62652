package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/wake"
)

const lockRetry = 50 * time.Millisecond

// lock makes commands that change a network take turns. Each reads the network file or a registry and
// writes it back, so two at once would lose a change. The lock is on the file's directory, since the
// file itself is replaced, and it ends with the process however that ends.
func (a *app) lock(ctx context.Context, cmd *cobra.Command) (unlock func(), err error) {
	path, err := filepath.EvalSymlinks(a.layout().File)
	if err != nil {
		return nil, a.unloaded(err)
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	for tries := 0; ; tries++ {
		err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return func() { _ = dir.Close() }, nil
		}
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, errors.Join(fmt.Errorf("lock %s: %w", dir.Name(), err), dir.Close())
		}
		if tries == 0 && !a.json {
			fmt.Fprintln(cmd.ErrOrStderr(), "Waiting for another command that changes this network.")
		}
		if !wake.Sleep(ctx, lockRetry) {
			return nil, errors.Join(hint.Next(fmt.Errorf("another command is changing the network of %s", path),
				"nothing was changed: run this again when it has ended"), dir.Close())
		}
	}
}
