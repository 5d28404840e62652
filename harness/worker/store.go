package worker

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
)

// Entry is one decision, as the worker committed it.
type Entry struct {
	Tag           app.Tag
	Index, Height uint32
	Reason        contract.Reason
	// The rest is set for an executed call.
	ID                            app.ID
	PayloadSum, ResultSum, Ticket uint32
	// A pending call has its ID and PayloadSum too, and what its completion is to be.
	ResultBytes        uint32
	Refuse, WasPending bool
}

// store is a file of commits. Each is a header, a cursor and entries.
type store struct{ file *os.File }

type header struct{ CursorBytes, Entries, Sum uint32 }

const storeName = "commits"

// Read returns what the store in dir has committed. The worker may be running.
func Read(dir string) ([]Entry, error) {
	entries, _, _, err := read(dir)
	return entries, err
}

// read stops at a commit that was cut short, and says how many bytes come before it.
func read(dir string) (entries []Entry, cursor *ferryv1.Cursor, whole int, err error) {
	data, err := os.ReadFile(filepath.Join(dir, storeName))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for err == nil {
		var h header
		headerBytes, short := binary.Decode(data[whole:], binary.LittleEndian, &h)
		body, size := data[whole+headerBytes:], int(h.CursorBytes)+int(h.Entries)*binary.Size(Entry{})
		if short != nil || size > len(body) || app.Sum(body[:size]) != h.Sum {
			break
		}
		cursor, entries = &ferryv1.Cursor{}, append(entries, make([]Entry, h.Entries)...)
		_, err = binary.Decode(body[h.CursorBytes:size], binary.LittleEndian, entries[len(entries)-int(h.Entries):])
		err, whole = errors.Join(err, proto.Unmarshal(body[:h.CursorBytes], cursor)), whole+headerBytes+size
	}
	return entries, cursor, whole, err
}

func openStore(dir string) (*store, []Entry, *ferryv1.Cursor, error) {
	entries, cursor, whole, err := read(dir)
	if err = errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return nil, nil, nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, storeName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, nil, nil, err
	}
	return &store{file}, entries, cursor, file.Truncate(int64(whole))
}

// commit returns once the entries and the cursor are durable together.
func (s *store) commit(entries []Entry, next *ferryv1.Cursor) error {
	cursor, err := proto.Marshal(next)
	if err != nil {
		return err
	}
	body, err := binary.Append(cursor, binary.LittleEndian, entries)
	if err != nil {
		return err
	}
	frame, err := binary.Append(nil, binary.LittleEndian,
		header{uint32(len(cursor)), uint32(len(entries)), app.Sum(body)})
	if err != nil {
		return err
	}
	if _, err := s.file.Write(append(frame, body...)); err != nil {
		return err
	}
	return s.file.Sync()
}
