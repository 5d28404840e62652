package process

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wasm"
)

// A restore works inside a node's data directory, which may be a mount point.
const (
	incomingDir    = "restoring"
	replacedPrefix = "replaced-"
	// storeLock is held by whoever has a data directory's store open.
	storeLock = "ledger/lock"
)

// holdStill keeps nodes out of a data directory until release, and writes nothing there.
func holdStill(dir string) (release func(), err error) {
	lock, err := os.Open(filepath.Join(dir, storeLock))
	if errors.Is(err, fs.ErrNotExist) {
		return func() {}, nil
	} else if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(lock.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s (is another process using it?): %w", dir, err), lock.Close())
	}
	return func() { _ = lock.Close() }, nil
}

// stage returns once dir durably has a copy of from, in its incomingDir.
func stage(dir, from string) error {
	incoming := filepath.Join(dir, incomingDir)
	if err := errors.Join(os.RemoveAll(incoming), os.MkdirAll(incoming, 0o700)); err != nil {
		return err
	}
	var c copying
	c.SetLimit(filesAtOnce)
	err := eachDatum(from, func(name string) error {
		if name == wasm.NativeDir {
			return nil
		}
		return c.begin(filepath.Join(incoming, name), filepath.Join(from, name))
	})
	err = errors.Join(err, c.Wait())
	for _, dir := range append(c.dirs, incoming) {
		c.Go(func() error { return identity.SyncDir(dir) })
	}
	return cmp.Or(err, c.Wait())
}

// filesAtOnce lets the syncs of a copy's files share the disk's flushes.
const filesAtOnce = 8

// copying makes directories at once, and leaves it to its owner to sync them once the files are there.
type copying struct {
	errgroup.Group
	dirs []string
}

func (c *copying) begin(to, from string) error {
	// To close that file would end this process's hold on it.
	if strings.HasSuffix(from, "/"+storeLock) {
		return nil
	}
	info, err := os.Stat(from)
	if err != nil {
		return err
	} else if !info.IsDir() {
		c.Go(func() error { return copyFile(to, from) })
		return nil
	}
	entries, err := os.ReadDir(from)
	err, c.dirs = errors.Join(err, os.Mkdir(to, 0o700)), append(c.dirs, to)
	for _, entry := range entries {
		if err == nil {
			err = c.begin(filepath.Join(to, entry.Name()), filepath.Join(from, entry.Name()))
		}
	}
	return err
}

func copyFile(to, from string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Sync(), target.Close())
}

// install returns once dir durably holds what was staged. What it held is moved to the directory that is returned,
// if it held anything.
func install(dir string) (replaced string, err error) {
	incoming := filepath.Join(dir, incomingDir)
	aside := filepath.Join(dir, replacedPrefix+time.Now().UTC().Format("20060102T150405.000"))
	err = eachDatum(dir, func(name string) error {
		replaced = aside
		return errors.Join(os.MkdirAll(aside, 0o700), os.Rename(filepath.Join(dir, name), filepath.Join(aside, name)))
	})
	if err == nil && replaced != "" {
		err = identity.SyncDir(aside)
	}
	if err != nil {
		return "", err
	}
	err = eachDatum(incoming, func(name string) error {
		return os.Rename(filepath.Join(incoming, name), filepath.Join(dir, name))
	})
	return replaced, errors.Join(err, os.Remove(incoming), identity.SyncDir(dir), identity.SyncDir(filepath.Dir(dir)))
}

// eachDatum visits the entries of a data directory, but not what a restore or the file system has put there.
func eachDatum(dir string, visit func(name string) error) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		name := entry.Name()
		foreign := name == incomingDir || name == "lost+found" || strings.HasPrefix(name, replacedPrefix)
		if err == nil && !foreign {
			err = visit(name)
		}
	}
	return err
}

func isSameDir(a, b string) bool {
	first, errFirst := os.Stat(a)
	second, errSecond := os.Stat(b)
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}

// handBack gives whatever root has made in a node's directories to the user who runs the node. That is the owner of
// its data directory, or of its state directory if root has just made the other.
func handBack(p *process) error {
	dirs := []string{p.Layout.NodeData(p.Name), p.Layout.NodeState(p.Name)}
	for _, dir := range dirs {
		if owner := ownerOf(os.Stat(dir)); owner != nil && owner.Uid != 0 && os.Geteuid() == 0 {
			if state := ownerOf(os.Stat(dirs[1])); state == nil || state.Uid != owner.Uid {
				return giveTree(dirs[0], owner)
			}
			return errors.Join(giveTree(dirs[0], owner), giveTree(dirs[1], owner))
		}
	}
	return nil
}

// handDirBack is handBack for any data directory that root has opened, if only to read it.
func handDirBack(dir string) error {
	owner := ownerOf(os.Stat(filepath.Join(dir, filepath.Dir(storeLock))))
	if owner == nil || owner.Uid == 0 || os.Geteuid() != 0 {
		return nil
	}
	if outer := ownerOf(os.Stat(dir)); outer == nil || outer.Uid != owner.Uid {
		dir = filepath.Join(dir, filepath.Dir(storeLock))
	}
	return giveTree(dir, owner)
}

func giveTree(dir string, owner *syscall.Stat_t) error {
	// The directory's owner can plant links in it, which must lead nowhere else.
	root, err := os.OpenRoot(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if present := ownerOf(entry.Info()); present == nil || present.Uid != 0 || name == "lost+found" {
			return nil
		}
		return root.Lchown(name, int(owner.Uid), int(owner.Gid))
	})
}

// ownerOf returns nil for a file that could not be read.
func ownerOf(info fs.FileInfo, err error) *syscall.Stat_t {
	if err != nil {
		return nil
	}
	stat, _ := info.Sys().(*syscall.Stat_t)
	return stat
}
