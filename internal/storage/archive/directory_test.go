//go:build unix

package archive

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// Opening a named pipe hangs as a dead network file system does.
func TestCallersAbandonADirectoryThatHangs(t *testing.T) {
	path := filepath.Join(t.TempDir(), "object")
	must(t, syscall.Mkfifo(path, 0o600))
	d := openDirectory(filepath.Dir(path))
	ctx, giveUp := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	for range 3 * mostFileOperations {
		callers.Go(func() {
			if _, err := get(ctx, d, object{name: "object"}, mostObjectBytes); !errors.Is(err, context.Canceled) {
				t.Errorf("a read gave %v", err)
			}
		})
	}
	for len(d.turns) < mostFileOperations {
		time.Sleep(time.Millisecond)
	}
	giveUp()
	callers.Wait()
	if err := d.put(ctx, "other", nil); !errors.Is(err, context.Canceled) {
		t.Errorf("a write gave %v", err)
	}

	server, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	must(t, errors.Join(os.Remove(path), server.Close()))
	must(t, d.put(t.Context(), "other", []byte("after")))
	if content, err := get(t.Context(), d, object{name: "other"}, mostObjectBytes); string(content) != "after" {
		t.Errorf("once it answers again, it gives %q: %v", content, err)
	}
}

// dripping gives a byte of each object after every pause.
type dripping struct {
	bucket
	pause time.Duration
}

func (d dripping) open(ctx context.Context, _ object) (io.ReadCloser, int64, error) {
	object, feed := io.Pipe()
	go func() {
		defer func() { feed.CloseWithError(context.Cause(ctx)) }()
		for range 10 {
			select {
			case <-time.After(d.pause):
				_, _ = feed.Write([]byte{1})
			case <-ctx.Done():
				return
			}
		}
	}()
	return object, -1, nil
}

func TestOnlySilenceEndsARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content, err := get(t.Context(), dripping{pause: silenceLimit / 2}, object{name: ""}, 100)
		if err != nil || len(content) != 10 {
			t.Errorf("a slow read gave %v: %v", content, err)
		}
		_, err = get(t.Context(), dripping{pause: 2 * silenceLimit}, object{name: ""}, 100)
		if !errors.Is(err, errSilent) {
			t.Errorf("a silent read gave %v", err)
		}
	})
}

func TestAWriteToADirectoryThatHangsEnds(t *testing.T) {
	path := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		d, answer := openDirectory(path), make(chan struct{})
		var landed []int
		for i := range 2 * mostFileOperations {
			err := d.inOrder(t.Context(), 1, func(func()) error {
				<-answer
				landed = append(landed, i)
				return nil
			})
			if !errors.Is(err, errSilent) {
				t.Errorf("write %d gave %v", i, err)
			}
		}
		if _, err := get(t.Context(), d, object{name: "object"}, 1); !errors.Is(err, ErrMissing) {
			t.Errorf("a read beside them gave %v", err)
		}
		close(answer)
		must(t, d.put(t.Context(), "object", nil))
		if len(landed) != 1 {
			t.Errorf("the abandoned writes %v landed before the next", landed)
		}
		must(t, d.inOrder(t.Context(), mostObjectBytes, func(func()) error {
			time.Sleep(10 * silenceLimit)
			return nil
		}))
	})
}

func TestAWriteWhoseSyncsAreAllSlowSucceeds(t *testing.T) {
	path := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		d, began := openDirectory(path), time.Now()
		must(t, d.inOrder(t.Context(), 0, func(progress func()) error {
			return d.write("port/folder/object", nil, (*os.Root).Rename, func() {
				progress()
				time.Sleep(silenceLimit - time.Second)
			})
		}))
		if took := time.Since(began); took < 2*silenceLimit {
			t.Errorf("the syncs of three folders took only %v", took)
		}
	})
}
