package blob

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/internal/network/identity"
)

const (
	// unfinishedSuffix ends the name of a file that is being written, or was when its writer died.
	unfinishedSuffix = ".new"
	// maxThreads bounds the requests in progress. Each holds a thread for as long as a mount hangs.
	maxThreads = 128
)

// objectWait bounds a Put or Get, since a file system shows no progress. Tests shorten it.
var objectWait = 30 * time.Second

// directory is never created here, since one that is absent may be on a disk that is not mounted.
type directory struct {
	root, ledger string
	threads      chan struct{}
}

func newDirectory(root, ledger string) directory {
	return directory{root, ledger, make(chan struct{}, maxThreads)}
}

func (d directory) folder() string { return filepath.Join(d.root, d.ledger) }

// within waits for a request no longer than its context lasts.
func within[T any](ctx context.Context, d directory, request func() (T, error)) (none T, _ error) {
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	select {
	case d.threads <- struct{}{}:
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
	var answer T
	done := make(chan error, 1)
	go func() {
		defer func() { <-d.threads }()
		var err error
		answer, err = request()
		done <- err
	}()
	select {
	case err := <-done:
		return answer, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

// checkRoot never says that an object is missing.
func (d directory) checkRoot() error {
	if _, err := os.Stat(d.root); err != nil {
		return errors.New("the directory of documents cannot be used: " + err.Error())
	}
	return nil
}

// olderLandmark is in every store that release 0.7.0 has written, which may have no room for a mark.
const olderLandmark = "~loose"

// inMarked runs a request in the very folder in which it has found the mark, whatever is unmounted meanwhile. The
// request gets the name that its object has there.
func inMarked[T any](
	ctx context.Context, d directory, name string, request func(folder *os.Root, name string) (T, error),
) (T, error) {
	return within(ctx, d, func() (none T, _ error) {
		folder, err := os.OpenRoot(d.folder())
		if err == nil {
			defer folder.Close()
			if _, err = folder.Stat(MarkName); errors.Is(err, fs.ErrNotExist) {
				_, err = folder.Lstat(olderLandmark)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			err = cmp.Or(d.checkRoot(), ErrUnmarked)
		}
		if err != nil {
			return none, err
		}
		// A service's folder may be a link to another disk.
		first, rest, deeper := strings.Cut(name, "/")
		if info, err := folder.Lstat(first); !deeper || err != nil || info.Mode()&fs.ModeSymlink == 0 {
			return request(folder, path.Clean(name))
		}
		linked, err := os.OpenRoot(filepath.Join(d.folder(), first))
		if err != nil {
			return none, errors.New("a link in the directory of documents cannot be followed: " + err.Error())
		}
		defer linked.Close()
		return request(linked, path.Clean(rest))
	})
}

func (d directory) Put(ctx context.Context, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, objectWait)
	defer cancel()
	_, err := inMarked(ctx, d, name, func(folder *os.Root, name string) (any, error) {
		return nil, put(folder, name, content)
	})
	return err
}

func put(folder *os.Root, name string, content []byte) error {
	if err := folder.MkdirAll(path.Dir(name), 0o700); err != nil {
		return err
	}
	temporary := name + "." + rand.Text() + unfinishedSuffix
	file, err := folder.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = folder.Rename(temporary, name)
	}
	if err != nil {
		_ = folder.Remove(temporary) // Its folder's destruction takes what is left.
		return err
	}
	// Whoever made one of the folders that the name is in may have died before it synced that.
	for err == nil && name != "." {
		name = path.Dir(name)
		err = syncIn(folder, name)
	}
	return err
}

func syncIn(folder *os.Root, name string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	dir, err := folder.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (d directory) Get(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, objectWait)
	defer cancel()
	return inMarked(ctx, d, name, func(folder *os.Root, name string) ([]byte, error) {
		file, err := folder.Open(name)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		n, err := io.ReadFull(file, buffer)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = nil
		}
		return buffer[:n], err
	})
}

func (d directory) List(ctx context.Context, listed string) ([]Object, error) {
	return inMarked(ctx, d, listed, func(folder *os.Root, top string) (objects []Object, err error) {
		err = fs.WalkDir(folder.FS(), top, func(name string, entry fs.DirEntry, err error) error {
			var info fs.FileInfo
			if err == nil && !entry.IsDir() && !strings.HasSuffix(name, unfinishedSuffix) {
				if info, err = entry.Info(); err == nil {
					name = listed + strings.TrimPrefix(name, top+"/")
					objects = append(objects, Object{name, info.Size(), info.ModTime()})
				}
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		return objects, err
	})
}

func (d directory) Destroy(ctx context.Context, name string) error {
	_, err := inMarked(ctx, d, name, func(folder *os.Root, there string) (any, error) {
		err := folder.RemoveAll(there)
		if err == nil {
			err = syncIn(folder, path.Dir(there))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("destroy %s: %w", name, err)
		}
		return nil, nil
	})
	return err
}

func (d directory) Mark(ctx context.Context) (string, error) {
	mark, err := d.Get(ctx, MarkName, make([]byte, markBytes))
	if errors.Is(err, fs.ErrNotExist) {
		err = ErrUnmarked
	}
	return string(mark), err
}

func (d directory) SetMark(ctx context.Context, mark string) error {
	_, err := within(ctx, d, func() (any, error) {
		if err := d.checkRoot(); err != nil {
			return nil, err
		}
		err := os.MkdirAll(d.folder(), 0o700)
		for above := d.ledger; err == nil && above != "."; {
			above = path.Dir(above)
			err = identity.SyncDir(filepath.Join(d.root, above))
		}
		if err != nil {
			return nil, err
		}
		folder, err := os.OpenRoot(d.folder())
		if err != nil {
			return nil, err
		}
		defer folder.Close()
		return nil, put(folder, MarkName, []byte(mark))
	})
	return err
}

func (d directory) IsEmpty(ctx context.Context) (bool, error) {
	return within(ctx, d, func() (bool, error) {
		entries, err := os.ReadDir(d.folder())
		if errors.Is(err, fs.ErrNotExist) {
			return true, d.checkRoot()
		}
		return !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
			return !strings.HasSuffix(entry.Name(), unfinishedSuffix)
		}), err
	})
}

func (d directory) Try(ctx context.Context) (time.Time, error) {
	return within(ctx, d, func() (time.Time, error) {
		const pattern = "~trial.*" + unfinishedSuffix
		file, err := os.CreateTemp(d.folder(), pattern)
		if errors.Is(err, fs.ErrNotExist) {
			file, err = os.CreateTemp(d.root, pattern)
		}
		if err != nil {
			return time.Time{}, err
		}
		info, err := file.Stat()
		if err = errors.Join(err, file.Close(), os.Remove(file.Name())); err != nil {
			return time.Time{}, err
		}
		return info.ModTime(), nil
	})
}
