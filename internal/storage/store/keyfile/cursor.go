package keyfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
)

// A page is its checksum, its number of records, the first key of the next page, and the records. A record
// is one byte, the rest of its key, and its value. The byte's high two bits count the leading bytes that
// the key shares with the one before it on the page, and the others are the value's length.
const (
	pageBytes       = 4 << 10
	pageHeaderBytes = 4 + 2 + KeyBytes
	maxSharedBytes  = 3
	// scanPages are read together by a cursor that goes far.
	scanPages = 64
)

// cursor stands at one record of a file, or is done.
type cursor struct {
	file *File
	// page is the number of the next page. ahead holds those from there on that have been read.
	page          int64
	buffer, ahead []byte
	// records are those left on this page.
	records []byte
	left    int
	limit   []byte

	key   Key
	value []byte
	done  bool
	err   error
}

func (f *File) cursorAt(page, pages int64) *cursor {
	c := &cursor{file: f, page: page, buffer: make([]byte, min(pages, f.pages)*pageBytes)}
	c.next()
	return c
}

// seek returns a cursor at the first key from one on, which reads so many pages at a time.
func (f *File) seek(from *Key, pages int64) *cursor {
	page := f.pageOf(from)
	c := f.cursorAt(page, pages)
	if !c.done && (page > 0 && less(from, &c.key) || page < f.pages-1 && bytes.Compare(from[:], c.limit) >= 0) {
		c.fail(fmt.Errorf("%w: page %d is listed under the wrong key", ErrDamaged, page))
	}
	for !c.done && less(&c.key, from) {
		c.next()
	}
	return c
}

func (c *cursor) fail(err error) { c.done, c.err = true, err }

func (c *cursor) next() {
	if c.left == 0 {
		c.turnPage()
		if c.done {
			return
		}
	}
	shared, size := int(c.records[0]>>6), int(c.records[0]&MaxValueBytes)
	valueAt := 1 + copy(c.key[shared:], c.records[1:])
	c.value = nil
	if size > 0 {
		c.value = c.records[valueAt:][:size:size]
	}
	c.records, c.left = c.records[valueAt+size:], c.left-1
}

func (c *cursor) turnPage() {
	f := c.file
	c.done = c.page == f.pages
	if c.done {
		return
	}
	if len(c.ahead) == 0 {
		c.ahead = c.buffer[:min(int64(len(c.buffer)), (f.pages-c.page)*pageBytes)]
		if err := readAt(f.file, c.ahead, c.page*pageBytes); err != nil {
			c.fail(err)
			return
		}
	}
	page := c.ahead[:pageBytes]
	if binary.BigEndian.Uint32(page) != f.checksum(c.page, page[4:]) {
		c.fail(fmt.Errorf("%w: page %d fails its checksum", ErrDamaged, c.page))
		return
	}
	c.left, c.limit, c.records = int(binary.BigEndian.Uint16(page[4:])), page[6:pageHeaderBytes], page[pageHeaderBytes:]
	c.page, c.ahead = c.page+1, c.ahead[pageBytes:]
}

func less(a, b *Key) bool {
	if x, y := binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:]); x != y {
		return x < y
	}
	return binary.BigEndian.Uint64(a[8:]) < binary.BigEndian.Uint64(b[8:])
}

// Scan yields the keys of some files in order, from one on, each with its value in the last file that has it.
// Both are valid until the next. If a read fails it stops, and sets failure.
func Scan(files []*File, from Key, failure *error) iter.Seq2[*Key, []byte] {
	return func(yield func(*Key, []byte) bool) {
		var cursors []*cursor
		for _, f := range files {
			cursors = append(cursors, f.seek(&from, scanPages))
		}
		for {
			var lowest *cursor
			for i := 0; i < len(cursors); i++ {
				switch c := cursors[i]; {
				case c.err != nil:
					*failure = c.err
					return
				case c.done:
					cursors, i = slices.Delete(cursors, i, i+1), i-1
				case lowest == nil || less(&c.key, &lowest.key):
					lowest = c
				case c.key == lowest.key:
					// The older value is passed over, and the search begins again.
					lowest.next()
					lowest, i = nil, -1
				}
			}
			if lowest == nil || !yield(&lowest.key, lowest.value) {
				return
			}
			lowest.next()
		}
	}
}
