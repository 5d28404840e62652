package store

import (
	"bufio"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A node that has gone quiet keeps neither kind of buffer. Go starts so large an object as the second on a page.
var (
	gatherers     = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, gatherBytes) }}
	directBuffers = sync.Pool{New: func() any { return new([directBufferBytes]byte) }}
)

// writer writes frames to one file at a time.
type writer struct {
	dir        directory
	salt       salt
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
	return w.put(name, file, at, parts)
}

// put writes a whole frame, and uses up the list of its parts.
func (w *writer) put(name string, file vfs.File, at int64, parts [][]byte) (int, error) {
	size := sizeOf(parts)
	if size >= directBytes {
		// A node that is out of descriptors for a moment goes on through the one that it has.
		direct, err := w.dir.fs.OpenReadWrite(w.dir.join(name), vfs.WriteCategoryUnspecified, uncached{})
		if err == nil {
			return size, errors.Join(writeDirect(direct, file, at, parts), direct.Close())
		}
	}
	// Unlike WriteAt, a vfs.File's Write may change its argument, and others still read the parts.
	out := gatherers.Get().(*bufio.Writer)
	defer gatherers.Put(out)
	out.Reset(io.NewOffsetWriter(file, at))
	for _, part := range parts {
		_, _ = out.Write(part) // It keeps its first error for Flush.
	}
	return size, out.Flush()
}

// writeDirect keeps a frame's whole pages out of the page cache, where finding room for them takes longer
// than the disk does. No page is written both ways, and none that holds another frame is written directly.
// The last never is, so a file that was deleted, and made anew by opening it for this, is shorter than it should be.
func writeDirect(direct, cached io.WriterAt, at int64, parts net.Buffers) error {
	buffer := directBuffers.Get().(*[directBufferBytes]byte)
	defer directBuffers.Put(buffer)
	for end := at + int64(sizeOf(parts)); at < end; {
		to, size := direct, min(directBufferBytes, (end-at-1)/pageBytes*pageBytes)
		if at%pageBytes != 0 || size == 0 {
			to, size = cached, min(end-at, pageBytes-at%pageBytes)
		}
		piece := buffer[:size]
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
