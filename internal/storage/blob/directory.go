package blob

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

	"tidewater.example/ferry/internal/network/identity"
)

// unfinishedSuffix ends the name of a file that is being written, or was when its writer died.
const unfinishedSuffix = ".new"

// directory is never created here, since one that is absent may be on a disk that is not mounted.
type directory struct{ root, ledger string }

func (d directory) path(name string) string { return filepath.Join(d.root, d.ledger, name) }

// checkRoot never says that an object is missing.
func (d directory) checkRoot() error {
	if _, err := os.Stat(d.root); err != nil {
		return errors.New("the directory of documents cannot be used: " + err.Error())
	}
	return nil
}

func (d directory) Put(_ context.Context, name string, content []byte) error {
	if err := d.checkRoot(); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(d.path(name)), 0o700); err != nil {
		return err
	}
	temporary := d.path(name) + "." + rand.Text() + unfinishedSuffix
	file, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(temporary, d.path(name))
	}
	if err != nil {
		_ = os.Remove(temporary) // Its folder's destruction takes what is left.
		return err
	}
	return d.syncAbove(name)
}

// syncAbove syncs every folder that a name is in. Whoever made one may have died before it did.
func (d directory) syncAbove(name string) error {
	for folder := path.Join(d.ledger, name); folder != "."; {
		folder = path.Dir(folder)
		if err := identity.SyncDir(filepath.Join(d.root, folder)); err != nil {
			return err
		}
	}
	return nil
}

func (d directory) Get(_ context.Context, name string, buffer []byte) ([]byte, error) {
	file, err := os.Open(d.path(name))
	if err != nil {
		if absent := d.checkRoot(); absent != nil {
			return nil, absent
		}
		return nil, err
	}
	defer file.Close()
	n, err := io.ReadFull(file, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return buffer[:n], err
}

func (d directory) List(_ context.Context, folder string) (objects []Object, err error) {
	if err := d.checkRoot(); err != nil {
		return nil, err
	}
	err = fs.WalkDir(os.DirFS(d.path(folder)), ".", func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && !entry.IsDir() && !strings.HasSuffix(name, unfinishedSuffix) {
			if info, err = entry.Info(); err == nil {
				objects = append(objects, Object{folder + name, info.Size(), info.ModTime()})
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return objects, err
}

func (d directory) Destroy(_ context.Context, folder string) error {
	if err := d.checkRoot(); err != nil {
		return err
	}
	if err := os.RemoveAll(d.path(folder)); err != nil {
		return fmt.Errorf("destroy %s: %w", folder, err)
	}
	if err := identity.SyncDir(filepath.Dir(d.path(folder))); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
