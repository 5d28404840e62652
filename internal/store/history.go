package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

const (
	historyName = "history"
	offsetsName = "offsets"
)

// history keeps every attested record as a frame, and beside it the offset at which each ends.
// Both are synced only before log files are deleted, since the log holds the same records.
type history struct {
	writer
	frames, offsets vfs.File
	height          atomic.Uint64
	end             atomic.Int64
	encoder         encoder
}

func openHistory(dir directory, salt salt) (*history, error) {
	frames, err := dir.fs.OpenReadWrite(dir.join(historyName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	offsets, err := dir.fs.OpenReadWrite(dir.join(offsetsName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, errors.Join(err, frames.Close())
	}
	return &history{writer: writer{dir: dir, salt: salt}, frames: frames, offsets: offsets}, nil
}

// recover finds the end of the history, which is known to be synced up to a height. Whatever
// follows the last intact frame is overwritten by the next append.
func (h *history) recover(synced uint64) error {
	info, err := h.frames.Stat()
	if err != nil {
		return err
	}
	end, err := h.endOf(synced)
	if err != nil {
		return err
	}
	h.height.Store(synced)
	h.end.Store(end)
	if synced > 0 {
		if _, err := h.read(synced); err != nil {
			return err
		}
	}
	if end > info.Size() {
		return fmt.Errorf("%w: %s ends before block %d", ErrCorrupt, historyName, synced)
	}
	tail := make([]byte, info.Size()-end)
	if err := readAt(h.frames, tail, end); err != nil {
		return err
	}
	for {
		body, ok := h.salt.body(tail, h.height.Load()+1)
		if !ok {
			return nil
		}
		if err := h.advance(frameHeaderBytes + len(body)); err != nil {
			return err
		}
		tail = tail[frameHeaderBytes+len(body):]
	}
}

func (h *history) append(record *ledgerv1.Block) error {
	parts, err := h.encoder.encode(frameHeaderBytes, record)
	if err != nil {
		return err
	}
	size, err := h.write(historyName, h.frames, h.end.Load(), record.GetHeight(), parts)
	if err != nil {
		return err
	}
	return h.advance(size)
}

// advance makes the frame at the end readable.
func (h *history) advance(frameBytes int) error {
	end := h.end.Load() + int64(frameBytes)
	if _, err := h.offsets.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(end)), 8*int64(h.height.Load())); err != nil {
		return err
	}
	h.end.Store(end)
	h.height.Add(1)
	return nil
}

func (h *history) read(height uint64) (*ledgerv1.Block, error) {
	if height == 0 || height > h.height.Load() {
		return nil, ErrNoBlock
	}
	start, err := h.endOf(height - 1)
	if err != nil {
		return nil, err
	}
	// The header is checked first, so that a damaged offset cannot ask for gigabytes.
	header := make([]byte, frameHeaderBytes)
	if err := readAt(h.frames, header, start); err != nil {
		return nil, err
	}
	_, length, ok := h.salt.header(header)
	end, err := h.endOf(height)
	if err != nil {
		return nil, err
	}
	if !ok || uint64(end-start) != frameHeaderBytes+length {
		return nil, fmt.Errorf("%w: %s and %s disagree on block %d", ErrCorrupt, historyName, offsetsName, height)
	}
	frame := make([]byte, end-start)
	if err := readAt(h.frames, frame, start); err != nil {
		return nil, err
	}
	body, ok := h.salt.body(frame, height)
	if !ok {
		return nil, fmt.Errorf("%w: block %d in %s fails its checksum", ErrCorrupt, height, historyName)
	}
	record := new(ledgerv1.Block)
	return record, proto.Unmarshal(body, record)
}

func (h *history) endOf(height uint64) (int64, error) {
	if height == 0 {
		return 0, nil
	}
	var offset [8]byte
	err := readAt(h.offsets, offset[:], 8*int64(height-1))
	return int64(binary.BigEndian.Uint64(offset[:]) & (1<<62 - 1)), err
}

// sync returns a height up to which the history is durable.
func (h *history) sync() (uint64, error) {
	height := h.height.Load()
	return height, errors.Join(h.frames.SyncData(), h.offsets.SyncData())
}

func (h *history) close() error { return errors.Join(h.frames.Close(), h.offsets.Close()) }

// readAt fills p from a part of the file that must exist.
func readAt(file vfs.File, p []byte, offset int64) error {
	n, err := file.ReadAt(p, offset)
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: a file is shorter than it was written", ErrCorrupt)
	default:
		return err
	}
}
