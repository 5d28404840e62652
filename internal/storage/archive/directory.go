package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/network/identity"
)

const (
	// mostFileOperations bounds the threads that reads of a file system which hangs can keep.
	mostFileOperations = 32
	// slowestWrite is in bytes a second. A sync shows no progress, so each gets silenceLimit on top of that.
	slowestWrite = 64 << 10
	// unfinishedSuffix ends the name of a file that is being written, or was when its writer died.
	unfinishedSuffix = ".new"
)

// directories has the turns of each by its path, so that all its users share that bound.
var directories sync.Map

// directory is a bucket of files. It is never created here: one that is absent may be on a disk that
// is not mounted. Nothing interrupts a call to a file system, so each runs on a goroutine that its caller can abandon.
type directory struct {
	path  string
	turns chan struct{}
	// writing is held until a write has ended, even one that was abandoned, so that it lands on no later one.
	writing chan struct{}
	known   *atomic.Pointer[landmark]
	// note, if set, is a file that keeps the landmark.
	note string
}

func openDirectory(path string) directory {
	turns, _ := directories.LoadOrStore(path, make(chan struct{}, mostFileOperations))
	return directory{path, turns.(chan struct{}), make(chan struct{}, 1), new(atomic.Pointer[landmark]), ""}
}

// run returns the first result that an operation reports, or the end of ctx. An operation keeps its turn to its end.
func run(ctx context.Context, turns chan struct{}, operation func(report chan<- error)) error {
	select {
	case turns <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	result := make(chan error, 1)
	go func() {
		defer func() { <-turns }()
		operation(result)
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (d directory) put(ctx context.Context, name string, content []byte) error {
	return d.inOrder(ctx, len(content), func(progress func()) error {
		return d.write(name, content, (*os.Root).Rename, progress)
	})
}

func (d directory) inOrder(ctx context.Context, size int, write func(progress func()) error) error {
	return whileMoving(ctx, d.writing, size, write)
}

// whileMoving abandons a write that reports no progress for too long.
func whileMoving(ctx context.Context, turns chan struct{}, size int, write func(progress func()) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	limit := silenceLimit + time.Duration(size/slowestWrite)*time.Second
	silence := time.AfterFunc(limit, func() { cancel(errSilent) })
	defer silence.Stop()
	progress := func() { silence.Reset(limit) }
	return run(ctx, turns, func(report chan<- error) {
		progress()
		report <- write(progress)
	})
}

func (d directory) open(ctx context.Context, o object) (io.ReadCloser, int64, error) {
	content, feed := io.Pipe()
	var size int64
	err := run(ctx, d.turns, func(report chan<- error) {
		file, length, err := d.openFile(o.name)
		size = length
		if report <- err; err != nil {
			return
		}
		defer file.Close()
		defer context.AfterFunc(ctx, func() { feed.CloseWithError(context.Cause(ctx)) })()
		_, err = io.Copy(feed, file)
		feed.CloseWithError(err)
	})
	if err != nil {
		return nil, 0, err
	}
	return content, size, nil
}

func (d directory) list(ctx context.Context, prefix string, _ bool, each func(object) error) error {
	var entries []fs.DirEntry
	folder, start := path.Split(prefix)
	err := run(ctx, d.turns, func(report chan<- error) {
		root, err := d.openRoot(prefix)
		if err == nil {
			defer root.Close()
			if entries, err = fs.ReadDir(root.FS(), path.Clean(folder)); errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
		}
		report <- err
	})
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err == nil && strings.HasPrefix(entry.Name(), start) {
			err = each(object{name: folder + entry.Name()})
		}
	}
	return err
}

func (d directory) remove(ctx context.Context, name string) error {
	return run(ctx, d.turns, func(report chan<- error) {
		root, err := d.openRoot(name)
		if err == nil {
			defer root.Close()
			err = root.RemoveAll(name)
			_ = root.Remove(path.Dir(name)) // A folder goes with its last object.
		}
		report <- err
	})
}

// probe need not try, since put replaces a file for good.
func (directory) probe(context.Context, string) error {
	return fmt.Errorf("%w: a directory keeps no versions", ErrDestructible)
}

// write has place give a whole file its name.
func (d directory) write(
	name string, content []byte, place func(root *os.Root, temporary, name string) error, progress func(),
) error {
	root, err := d.openRoot(name)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
		return err
	}
	temporary := name + "." + rand.Text() + unfinishedSuffix
	file, err := root.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, handDown(root, temporary), file.Sync(), file.Close()); err == nil {
		err = place(root, temporary, name)
	}
	_ = root.Remove(temporary) // It is gone already if it was renamed.
	// Whoever took the name may have died before these syncs.
	for dir := name; (err == nil || errors.Is(err, ErrChanged)) && dir != "."; {
		progress()
		dir = path.Dir(dir)
		if err := identity.SyncDir(filepath.Join(d.path, dir)); err != nil {
			return err
		}
	}
	return err
}

func (d directory) openFile(name string) (*os.File, int64, error) {
	root, err := d.openRoot(name)
	if err != nil {
		return nil, 0, err
	}
	defer root.Close()
	file, err := root.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, ErrMissing
	} else if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}
