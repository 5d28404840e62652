package store

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writer writes frames to one file at a time.
type writer struct {
	dir    directory
	salt   salt
	buffer []byte
}

// write writes the frame whose header is to be the start of the first part, and returns its size. It does not sync.
func (w *writer) write(name string, file vfs.File, at int64, height uint64, parts [][]byte) (int, error) {
	w.salt.putHeader(parts[0], height, append([][]byte{parts[0][frameHeaderBytes:]}, parts[1:]...)...)
	for _, part := range parts {
		if len(part) >= directBytes && w.dir.fs == vfs.Default {
			// No page is written both ways, and none that holds an earlier frame is written directly.
			head := -at & (pageBytes - 1)
			if _, err := file.WriteAt(part[:head], at); err != nil {
				return 0, err
			}
			pages := part[head:]
			written, err := w.writeDirect(name, pages[:len(pages)&^(pageBytes-1)], at+head)
			if err != nil {
				return 0, err
			}
			part, at = pages[written:], at+head+int64(written)
		}
		// Unlike WriteAt, a vfs.File's Write may change its argument, and others still read the parts.
		if _, err := file.WriteAt(part, at); err != nil {
			return 0, err
		}
		at += int64(len(part))
	}
	return sizeOf(parts), nil
}

// writeDirect keeps whole pages out of the page cache, where finding room for them takes longer than the
// disk does. Where the system cannot do that, it writes less than all and reports no error.
func (w *writer) writeDirect(name string, pages []byte, at int64) (written int, err error) {
	file, openErr := openDirect(w.dir.join(name))
	if openErr != nil {
		return 0, nil //nolint:nilerr // the caller writes them in the usual way
	}
	if w.buffer == nil {
		w.buffer = make([]byte, directBufferBytes) // Go starts so large an object on a page
	}
	for written < len(pages) && err == nil {
		var n int
		n, err = file.WriteAt(w.buffer[:copy(w.buffer, pages[written:])], at+int64(written))
		written += n
	}
	if errors.Is(err, syscall.EINVAL) {
		err = nil
	}
	return written, errors.Join(err, file.Close())
}
