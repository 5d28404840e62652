//go:build unix

package blob

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"syscall"
	"testing"
	"time"
)

// A pipe with no writer blocks whoever opens it, as a mount that hangs does.
func TestADirectoryThatHangsTakesABoundedNumberOfThreads(t *testing.T) {
	d := newDirectory(t.TempDir(), "port")
	pipe := filepath.Join(d.folder(), "pipe")
	if err := errors.Join(d.SetMark(t.Context(), "mark"), syscall.Mkfifo(pipe, 0o600)); err != nil {
		t.Fatal(err)
	}
	defer func(usual time.Duration) { objectWait = usual }(objectWait)
	objectWait = 500 * time.Millisecond
	threads := pprof.Lookup("threadcreate")
	before := threads.Count()
	var requests sync.WaitGroup
	for range 8 * maxThreads {
		requests.Go(func() {
			if _, err := d.Get(t.Context(), "pipe", nil); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a request ends with %v", err)
			}
		})
	}
	if requests.Wait(); threads.Count()-before > 3*maxThreads {
		t.Errorf("they have taken %d threads", threads.Count()-before)
	}
	if writer, err := os.OpenFile(pipe, os.O_RDWR, 0); err == nil {
		_ = writer.Close()
	}
}
