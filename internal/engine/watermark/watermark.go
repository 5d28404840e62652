// Package watermark remembers the last block that a ledger's keys signed.
//
// The file lives with the keys, not with the data. A data directory that was lost or restored from
// a backup is then known to be behind, and the keys never sign a second block at one height.
package watermark

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
)

// The file has two slots, written in turn and in place: a torn write spoils only the mark that was
// not yet signed for, and a write needs no new space.
const (
	magic = "ferry watermark 1\n"
	// detailedMagic starts a mark that has a detail.
	detailedMagic = "ferry watermark 2\n"
	slotBytes     = 4096
	markBytes     = len(magic) + 8 + 32
)

// ErrDamaged means that the file was read, and is short or holds no whole mark.
var ErrDamaged = errors.New("it is damaged")

// Mark names one block.
type Mark struct {
	Height uint64
	// Digest tells the block from any other at its height.
	Digest [32]byte
	// Detail is whatever else it takes to make the same signature again.
	Detail [32]byte
}

// File is an open watermark. It is not safe for concurrent use.
type File struct {
	file vfs.File
	lock io.Closer
	mark Mark
	slot int // the one that holds mark
	// previous is in the other slot, or zero if that is torn.
	previous Mark

	// staged says that the mark awaits its Sync.
	staged bool
	trace  trace
}

// Open reads the watermark at path on a disk, usually vfs.Default, and keeps every other opener out.
// If there is none, keys that are unused get one at height 0; otherwise the error wraps fs.ErrNotExist.
func Open(disk vfs.FS, path string, unused bool) (*File, error) {
	lock, err := Lock(disk, path)
	if err != nil {
		return nil, err
	}
	f := &File{lock: lock, slot: -1}
	if err := f.load(disk, path, unused); err != nil {
		return nil, errors.Join(fmt.Errorf("watermark %s: %w", path, err), f.Close())
	}
	return f, nil
}

// Lock keeps every opener out, and so keeps the node from starting.
func Lock(disk vfs.FS, path string) (io.Closer, error) {
	lock, err := disk.Lock(path + ".lock")
	if err != nil {
		return nil, fmt.Errorf("lock the watermark %s (is another process signing with these keys?): %w", path, err)
	}
	return lock, nil
}

func create(disk vfs.FS, path string) error {
	contents := make([]byte, 2*slotBytes)
	copy(contents, Mark{}.encode())
	return files.Replace(disk, path, contents)
}

func (f *File) load(disk vfs.FS, path string, unused bool) error {
	_, err := disk.Stat(path)
	if errors.Is(err, fs.ErrNotExist) && unused {
		err = create(disk, path)
	}
	if err != nil {
		return err
	}
	if f.file, err = disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	contents := make([]byte, 2*slotBytes)
	if _, err := io.ReadFull(f.file, contents); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return err
	}
	for slot := range 2 {
		if mark, ok := decode(contents[slot*slotBytes:]); ok && (f.slot < 0 || mark.Height > f.mark.Height) {
			f.mark, f.slot = mark, slot
		}
	}
	if f.slot < 0 {
		return ErrDamaged
	}
	if mark, ok := decode(contents[(1-f.slot)*slotBytes:]); ok {
		f.previous = mark
	}
	// A killed process or a failed sync may have left the file, or its marks, in the page cache alone. Each slot has a
	// sync of its own, so that one stays whole.
	for _, at := range []int{(1 - f.slot) * slotBytes, f.slot * slotBytes} {
		if err := files.Resync(disk, path, contents[at:at+slotBytes], int64(at)); err != nil {
			return err
		}
	}
	return files.SyncDir(disk, disk.PathDir(path))
}

// Mark returns the last mark.
func (f *File) Mark() Mark { return f.mark }

// Previous returns the mark before the last, or zero if that is lost.
func (f *File) Previous() Mark { return f.previous }

// Advance records a block that is about to be signed, and has synced when it returns. It refuses a
// lower height, and another block at the same height.
func (f *File) Advance(mark Mark) error { return f.write(mark, true) }

// Stage is the first half of Advance, and Sync the second. Between them only a loss of power can take the mark.
func (f *File) Stage(mark Mark) error {
	if err := f.Sync(); err != nil {
		return err
	}
	f.staged = true
	return f.write(mark, false)
}

// Sync returns once any staged mark is on the disk.
func (f *File) Sync() error {
	if !f.staged {
		return nil
	}
	f.staged = false
	return f.file.SyncData()
}

// Note is Advance without the sync, so a loss of power may take this mark.
func (f *File) Note(mark Mark) error { return f.write(mark, false) }

func (f *File) write(mark Mark, sync bool) error {
	if mark == f.mark {
		return nil
	}
	if mark.Height <= f.mark.Height {
		return fmt.Errorf("refusing to sign block %d: these keys have signed another block at height %d", mark.Height,
			f.mark.Height)
	}
	slot := 1 - f.slot
	_, err := f.file.WriteAt(mark.encode(), int64(slot*slotBytes))
	// The trace follows the mark, or a crash between the two would pass for a disk that went back.
	if err == nil {
		err = f.trace.raise(mark.Height)
	}
	if err == nil && sync {
		err = f.file.SyncData()
	}
	if err == nil {
		f.previous, f.mark, f.slot = f.mark, mark, slot
	}
	return err
}

// Retract goes back to the Previous mark, and has synced when it returns. It is only for a block that is proved never
// to be attested. The caller has lowered the traces first.
func (f *File) Retract() error {
	if _, err := f.file.WriteAt(f.previous.encode(), int64(f.slot*slotBytes)); err != nil {
		return err
	}
	f.mark = f.previous
	return f.file.SyncData()
}

// Close releases the file.
func (f *File) Close() error {
	if f.file == nil {
		return f.lock.Close()
	}
	return errors.Join(f.trace.close(), f.file.Close(), f.lock.Close())
}

func (m Mark) encode() []byte {
	out := append(binary.BigEndian.AppendUint64([]byte(magic), m.Height), m.Digest[:]...)
	if m.Detail != ([32]byte{}) {
		copy(out, detailedMagic)
		out = append(out, m.Detail[:]...)
	}
	return binary.BigEndian.AppendUint32(out, crc32.ChecksumIEEE(out))
}

func decode(slot []byte) (Mark, bool) {
	mark := Mark{Height: binary.BigEndian.Uint64(slot[len(magic):]), Digest: [32]byte(slot[len(magic)+8 : markBytes])}
	if string(slot[:len(magic)]) == detailedMagic {
		mark.Detail = [32]byte(slot[markBytes:])
	}
	encoded := mark.encode()
	return mark, string(slot[:len(encoded)]) == string(encoded)
}
