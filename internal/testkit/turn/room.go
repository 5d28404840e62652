package turn

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const claimSuffix = ".claim"

// room is a directory of claims that test binaries share.
type room struct {
	dir      string
	capacity int
	// patience bounds the wait at the head of the queue. A test that has a turn may itself wait for one of Go's places
	// for parallel tests, and those may all be taken by tests in the queue.
	patience time.Duration
	// queue lets one test of each binary ask at a time, so that a large package does not crowd out the others.
	queue sync.Mutex
}

// claim is a file whose length is its weight. It counts while it is locked, so a killed test leaves nothing taken.
type claim struct {
	file *os.File
	path string
}

// await takes a claim once it fits. One that is larger than the room waits for the room to empty.
func (r *room) await(weight int) (*claim, error) {
	r.queue.Lock()
	defer r.queue.Unlock()
	head, err := r.lock("head")
	if err != nil {
		return nil, err
	}
	defer head.Close()
	for since := time.Now(); r.taken() > max(r.capacity-weight, 0) && time.Since(since) < r.patience; {
		time.Sleep(50 * time.Millisecond)
	}
	return r.take(weight)
}

// take takes a claim whether or not it fits. The file gets its suffix only when it is locked, or it could be swept.
func (r *room) take(weight int) (*claim, error) {
	file, err := r.lock(rand.Text())
	if err != nil {
		return nil, err
	}
	c := &claim{file, file.Name() + claimSuffix}
	return c, errors.Join(c.resize(weight), os.Rename(file.Name(), c.path))
}

func (r *room) lock(name string) (*os.File, error) {
	if err := os.MkdirAll(r.dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(r.dir, name))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// taken adds up the claims, and sweeps away those whose tests have died.
func (r *room) taken() (weight int) {
	entries, _ := os.ReadDir(r.dir)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == claimSuffix {
			weight += weigh(filepath.Join(r.dir, entry.Name()))
		}
	}
	return weight
}

func weigh(path string) int {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
		_ = os.Remove(path)
		return 0
	}
	return int(info.Size())
}

func (c *claim) resize(weight int) error { return c.file.Truncate(int64(weight)) }

func (c *claim) release() { _ = errors.Join(os.Remove(c.path), c.file.Close()) }
