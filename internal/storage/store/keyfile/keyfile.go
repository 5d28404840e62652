// Package keyfile is a sorted file of small values under hashed keys. It never changes once it is written.
//
// It is made for keys that are looked up once before they exist, and almost never again. Finding that a
// file lacks a key takes one cache line of its filter, however large the file is. Finding a value takes
// one page. The filter is mapped, so it is the kernel's to keep or evict, and opening a file reads none of it.
//
// Every byte that an answer rests on is under a checksum that is checked for that answer.
//
// A file is its pages, the first key of each page, the filter, and a footer. See journal/own-keys.md.
package keyfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// KeyBytes is the size of every key. Keys must be spread evenly, or the filter lets more through.
	KeyBytes = 16
	// MaxValueBytes bounds a value. An empty one is a deletion.
	MaxValueBytes = 1<<6 - 1

	// The footer is the number of keys and of pages, and a checksum.
	footerBytes = 8 + 8 + 4
	// mapAlignment is the largest page of the usual systems.
	mapAlignment = 64 << 10
)

// ErrDamaged means that a file is not what was written.
var ErrDamaged = errors.New("a file of keys is damaged")

// Key is a hash.
type Key = [KeyBytes]byte

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// layout says where the parts of a file are.
type layout struct {
	// salt starts every checksum, with the position of what it covers.
	salt        uint32
	keys, pages int64
}

func (l *layout) checksum(position int64, data []byte) uint32 {
	return crc32.Update(l.salt+uint32(position), castagnoli, data)
}

func (l *layout) lines() int64    { return l.keys/keysPerLine + 1 }
func (l *layout) firstsAt() int64 { return l.pages * pageBytes }
func (l *layout) filterAt() int64 {
	return l.firstsAt() + (l.pages*KeyBytes+lineBytes-1)/lineBytes*lineBytes
}
func (l *layout) footerAt() int64 { return l.filterAt() + l.lines()*lineBytes }

// File is safe for concurrent use.
type File struct {
	layout
	file           vfs.File
	firsts, filter []byte
	mapped         []byte
}

// Open takes over a file that a Writer has finished, and closes it if it fails.
func Open(file vfs.File, salt uint32) (*File, error) {
	f := &File{layout: layout{salt: salt}, file: file}
	if err := f.load(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *File) load() error {
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	footer := make([]byte, footerBytes)
	if err := readAt(f.file, footer, max(0, info.Size()-footerBytes)); err != nil {
		return err
	}
	f.keys, f.pages = int64(binary.BigEndian.Uint64(footer)), int64(binary.BigEndian.Uint64(footer[8:]))
	if binary.BigEndian.Uint32(footer[16:]) != f.checksum(0, footer[:16]) || f.footerAt()+footerBytes != info.Size() {
		return fmt.Errorf("%w: its footer is wrong", ErrDamaged)
	}
	start := f.firstsAt() / mapAlignment * mapAlignment
	var tail []byte
	if f.file.Fd() == vfs.InvalidFd { // a disk in memory
		tail = make([]byte, f.footerAt()-start)
		err = readAt(f.file, tail, start)
	} else {
		f.mapped, err = unix.Mmap(int(f.file.Fd()), start, int(f.footerAt()-start), unix.PROT_READ, unix.MAP_SHARED)
		tail = f.mapped
	}
	if err != nil {
		return err
	}
	f.firsts, f.filter = tail[f.firstsAt()-start:][:f.pages*KeyBytes], tail[f.filterAt()-start:]
	return nil
}

// Keys returns how many it holds.
func (f *File) Keys() int64 { return f.keys }

// Bytes returns its size.
func (f *File) Bytes() int64 { return f.footerAt() + footerBytes }

// Close must come after the last use of the file and its cursors.
func (f *File) Close() (err error) {
	if f.mapped != nil {
		err = unix.Munmap(f.mapped)
	}
	return errors.Join(err, f.file.Close())
}

// Get returns a key's value, which is nil for a deletion.
func (f *File) Get(key *Key) (value []byte, found bool, err error) {
	if maybe, err := f.mayHold(key); !maybe {
		return nil, false, err
	}
	c := f.seek(key, 1)
	if c.done || c.key != *key {
		return nil, false, c.err
	}
	return bytes.Clone(c.value), true, nil
}

// pageOf returns the last page that starts at or before a key, or else the first. The list that it
// searches has no checksum, so the page itself must bear the answer out.
func (f *File) pageOf(key *Key) int64 {
	after := sort.Search(int(f.pages), func(i int) bool {
		return bytes.Compare(f.firsts[i*KeyBytes:][:KeyBytes], key[:]) > 0
	})
	return int64(max(0, after-1))
}

func readAt(file io.ReaderAt, p []byte, offset int64) error {
	n, err := file.ReadAt(p, offset)
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: it is cut short", ErrDamaged)
	}
	return err
}
