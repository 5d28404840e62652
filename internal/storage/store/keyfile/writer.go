package keyfile

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	writeBytes = 256 << 10
	// syncBytes keeps the unsynced part of a large file small, or the ledger's log would wait behind it.
	syncBytes = 8 << 20
)

// Writer makes a file. After an error it does nothing, and Finish reports it.
type Writer struct {
	layout
	file vfs.File
	// buffer holds what is not written yet. It ends with the open page, which starts at pageAt.
	buffer  []byte
	pageAt  int
	records uint16
	last    Key
	firsts  []byte

	written, synced int64
	err             error
}

// NewWriter takes an empty file that it can also read.
func NewWriter(file vfs.File, salt uint32) *Writer {
	return &Writer{layout: layout{salt: salt}, file: file}
}

// Add takes keys in rising order, and values of up to MaxValueBytes.
func (w *Writer) Add(key *Key, value []byte) {
	if len(value) > MaxValueBytes || w.keys > 0 && !less(&w.last, key) {
		w.err = errors.New("a key is out of order, or its value is too long")
	}
	if w.err != nil {
		return
	}
	shared := 0
	for shared < maxSharedBytes && key[shared] == w.last[shared] {
		shared++
	}
	if w.keys == 0 || len(w.buffer)-w.pageAt+1+KeyBytes-shared+len(value) > pageBytes {
		w.closePage(key)
		w.pageAt, w.buffer = len(w.buffer), append(w.buffer, make([]byte, pageHeaderBytes)...)
		w.firsts, shared = append(w.firsts, key[:]...), 0
	}
	w.buffer = append(append(append(w.buffer, byte(shared<<6|len(value))), key[shared:]...), value...)
	w.last, w.records, w.keys = *key, w.records+1, w.keys+1
}

func (w *Writer) closePage(next *Key) {
	if w.records == 0 {
		return
	}
	w.buffer = append(w.buffer, make([]byte, w.pageAt+pageBytes-len(w.buffer))...)
	page := w.buffer[w.pageAt:]
	binary.BigEndian.PutUint16(page[4:], w.records)
	copy(page[6:], next[:])
	binary.BigEndian.PutUint32(page, w.checksum(w.pages, page[4:]))
	w.pages, w.records = w.pages+1, 0
	w.flush(writeBytes)
}

// flush writes the buffer if it holds so many bytes.
func (w *Writer) flush(least int) {
	if len(w.buffer) < least {
		return
	}
	if w.err == nil {
		_, w.err = w.file.WriteAt(w.buffer, w.written)
	}
	w.written, w.buffer = w.written+int64(len(w.buffer)), w.buffer[:0]
	if w.err == nil && w.written-w.synced >= syncBytes {
		w.synced, w.err = w.written, w.file.SyncData()
	}
}

// Finish completes and syncs the file, and leaves it open.
func (w *Writer) Finish() error {
	w.closePage(new(Key))
	w.flush(0)
	w.buffer = append(append(w.buffer, w.firsts...), make([]byte, w.filterAt()-w.firstsAt()-int64(len(w.firsts)))...)
	if w.err == nil {
		w.addFilter()
	}
	footer := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(w.keys)), uint64(w.pages))
	w.buffer = append(w.buffer, binary.BigEndian.AppendUint32(footer, w.checksum(0, footer))...)
	w.flush(0)
	if w.err != nil {
		return w.err
	}
	return w.file.SyncData()
}

// addFilter reads the pages back, since the filter's size depends on the number of keys.
func (w *Writer) addFilter() {
	c := (&File{layout: w.layout, file: w.file}).cursorAt(0, scanPages)
	for number := range w.lines() {
		w.buffer = append(w.buffer, make([]byte, lineBits/8)...)
		line := w.buffer[len(w.buffer)-lineBits/8:]
		for ; !c.done && w.lineOf(&c.key) == number; c.next() {
			for _, bit := range bitsOf(&c.key) {
				line[bit/8] |= 1 << (bit % 8)
			}
		}
		w.buffer = binary.BigEndian.AppendUint32(w.buffer, w.checksum(number, line))
		w.flush(writeBytes)
	}
	w.err = errors.Join(w.err, c.err)
}
