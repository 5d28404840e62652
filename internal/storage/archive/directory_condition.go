package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// lockSuffix names the file that writers of an object lock. Listings leave it out, as they do unfinished files.
const lockSuffix = ".lock" + unfinishedSuffix

func versionOf(content []byte) Version { return Version(fmt.Sprintf("%x", sha256.Sum256(content))) }

func (d directory) read(ctx context.Context, name string) ([]byte, Version, error) {
	content, err := get(ctx, d, object{name: name}, mostSwappedBytes+1)
	return content, versionOf(content), err
}

// swap waits for no other write, since its condition keeps an abandoned one from landing on a later one.
func (d directory) swap(ctx context.Context, name string, from Version, content []byte) error {
	place := func(root *os.Root, temporary, name string) error {
		if from != Absent {
			return replaceAt(root, temporary, name, from)
		}
		err := root.Link(temporary, name)
		if errors.Is(err, fs.ErrExist) {
			return ErrChanged
		}
		return err
	}
	return whileMoving(ctx, d.turns, len(content), func(progress func()) error {
		return d.write(name, content, place, progress)
	})
}

// replaceAt renames a file over one that is at a version. The lock ends with its process, so a crash leaves none.
func replaceAt(root *os.Root, temporary, name string, from Version) error {
	lock, err := root.OpenFile(name+lockSuffix, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := handDown(root, name+lockSuffix); err != nil {
		return err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return &fs.PathError{Op: "lock", Path: lock.Name(), Err: err}
	}
	present, err := root.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return ErrChanged
	} else if err != nil {
		return err
	}
	defer present.Close()
	if content, err := io.ReadAll(io.LimitReader(present, mostSwappedBytes+1)); err != nil {
		return err
	} else if versionOf(content) != from {
		return ErrChanged
	}
	return root.Rename(temporary, name)
}
