package buckettest

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
)

// A bench's bucket shares the cores with what is measured, so an upload costs it as little as can be: one pass through
// a small buffer, and no cryptographic hash.

var (
	buffers    = sync.Pool{New: func() any { return new([256 << 10]byte) }}
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A checksum prints as an ETag.
type checksum struct{ ieee, castagnoli uint32 }

func (c *checksum) Write(content []byte) (int, error) {
	*c = checksum{crc32.Update(c.ieee, crc32.IEEETable, content), crc32.Update(c.castagnoli, castagnoli, content)}
	return len(content), nil
}

func (c *checksum) String() string { return fmt.Sprintf(`"%08x%08x"`, c.ieee, c.castagnoli) }

func tagOf(content []byte) string {
	var sum checksum
	_, _ = sum.Write(content)
	return sum.String()
}

// receive writes an upload's content to a new file.
func receive(name string, r *http.Request) (*checksum, error) {
	if err := os.MkdirAll(path.Dir(name), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	sum := new(checksum)
	return sum, errors.Join(copyBody(io.MultiWriter(sum, file), r), file.Close())
}

// copyBody undoes the signed chunks in which the last release uploads without TLS.
func copyBody(to io.Writer, r *http.Request) error {
	buffer := buffers.Get().(*[256 << 10]byte)
	defer buffers.Put(buffer)
	if !strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING") {
		_, err := io.CopyBuffer(to, r.Body, buffer[:])
		return err
	}
	for chunks := bufio.NewReader(r.Body); ; _, _ = chunks.Discard(len("\r\n")) {
		header, _ := chunks.ReadString('\n')
		length, _, _ := strings.Cut(header, ";")
		size, err := strconv.ParseInt(length, 16, 64)
		if err == nil {
			_, err = io.CopyN(to, chunks, size)
		}
		if err != nil || size == 0 {
			return err
		}
	}
}
