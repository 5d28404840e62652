package store

import (
	"errors"
	"io"
	"net"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writer writes frames to one file at a time.
type writer struct {
	dir        directory
	salt       salt
	buffer     []byte
	encoder    encoder
	compressor compressor
}

// write writes the frame whose header is to be the start of the first part, and returns its size. It does not sync.
func (w *writer) write(name string, file vfs.File, at int64, height uint64, parts [][]byte) (int, error) {
	header, body := parts[0][:frameHeaderBytes], append([][]byte{parts[0][frameHeaderBytes:]}, parts[1:]...)
	var flags uint64
	if sizeOf(body) >= compressedBytes {
		body, flags = w.compressor.compress(body), compressedBit
		parts = append([][]byte{header}, body...)
	}
	w.salt.putHeader(header, height, flags, body...)
	size := sizeOf(parts)
	if size >= directBytes {
		// A node that is out of descriptors for a moment goes on through the one that it has.
		direct, err := w.dir.fs.OpenReadWrite(w.dir.join(name), vfs.WriteCategoryUnspecified, uncached{})
		if err == nil {
			return size, errors.Join(w.writeDirect(direct, file, at, parts), direct.Close())
		}
	}
	for _, part := range parts {
		// Unlike WriteAt, a vfs.File's Write may change its argument, and others still read the parts.
		if _, err := file.WriteAt(part, at); err != nil {
			return 0, err
		}
		at += int64(len(part))
	}
	return size, nil
}

// writeDirect keeps a frame's whole pages out of the page cache, where finding room for them takes longer
// than the disk does. No page is written both ways, and none that holds another frame is written directly.
// The last never is, so a file that was deleted, and made anew by opening it for this, is shorter than it should be.
func (w *writer) writeDirect(direct, cached io.WriterAt, at int64, parts net.Buffers) error {
	if w.buffer == nil {
		w.buffer = make([]byte, directBufferBytes) // Go starts so large an object on a page
	}
	for end := at + int64(sizeOf(parts)); at < end; {
		to, size := direct, min(directBufferBytes, (end-at-1)/pageBytes*pageBytes)
		if at%pageBytes != 0 || size == 0 {
			to, size = cached, min(end-at, pageBytes-at%pageBytes)
		}
		piece := w.buffer[:size]
		_, _ = parts.Read(piece) // they have that much
		_, err := to.WriteAt(piece, at)
		if errors.Is(err, syscall.EINVAL) { // this file system wants another alignment
			_, err = cached.WriteAt(piece, at)
		}
		if err != nil {
			return err
		}
		at += size
	}
	return nil
}
