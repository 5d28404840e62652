package catchup

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// A spool keeps on disk all that a copy of the state has confirmed, so that a restart of any node costs none of it. It
// has chunks, and the writes of the blocks between the states that those are from. A failure of the file only costs
// what must be copied again.
//
// Each entry is its length, its check and its body. A check covers the one before, so nothing torn or left by another
// copy is taken.
type spool struct {
	node *Node
	// file is nil once it has failed.
	file vfs.File
	progress
}

// progress is what a spool's entries add up to. It is zero for none.
type progress struct {
	place
	// height and commitment are of the block whose state the chunks give, once they are amended.
	height     uint64
	commitment route.Hash
	amendments store.Amendments
	// next is where the next chunk starts, unless whole says that there is none.
	next  []byte
	whole bool

	chunkBytes, writesBytes int
}

// place is the end of an entry.
type place struct {
	end   int64
	check route.Hash
}

// entry is a chunk of the state after a block, or else that block's writes.
type entry struct {
	height     uint64
	commitment route.Hash
	isChunk    bool
	next, data []byte
}

const lengthBytes = 4

// openSpool goes on from what an earlier run has kept. The caller owes a close.
func (n *Node) openSpool() *spool {
	s := &spool{node: n}
	s.open()
	for e, found := s.read(&s.place); found; e, found = s.read(&s.place) {
		if s.count(e) != nil {
			s.clear()
			break
		}
	}
	return s
}

func (s *spool) open() {
	fs, path := s.node.store.Scratch()
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	if s.file = file; files.SyncDir(fs, fs.PathDir(path)) != nil {
		s.remove()
	}
}

func (n *Node) removeSpool() {
	fs, path := n.store.Scratch()
	_ = fs.Remove(path) // there is seldom one
}

func (p *progress) count(e entry) error {
	if p.height, p.commitment = e.height, e.commitment; !e.isChunk {
		p.writesBytes += len(e.data)
		return p.amendments.Add(e.data)
	}
	p.next, p.whole, p.chunkBytes = slices.Clone(e.next), len(e.next) == 0, p.chunkBytes+len(e.data)
	return nil
}

func (p place) after(body []byte) place {
	digest := sha256.Sum256(body)
	return place{p.end + int64(lengthBytes+sha256.Size+len(body)), sha256.Sum256(slices.Concat(p.check[:], digest[:]))}
}

// read moves a place over the next entry, if there is one.
func (s *spool) read(at *place) (e entry, found bool) {
	if s.file == nil {
		return e, false
	}
	from := io.NewSectionReader(s.file, at.end, math.MaxUint32)
	var head [lengthBytes + sha256.Size]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return e, false
	}
	body, err := io.ReadAll(io.LimitReader(from, min(int64(binary.BigEndian.Uint32(head[:])), maxMessageBytes)))
	next := at.after(body)
	if err != nil || next.check != route.Hash(head[lengthBytes:]) {
		return e, false
	}
	in := codec.NewReader(body)
	*at = next
	return entry{height: in.Uint(), commitment: in.Hash(), isChunk: in.Byte() == 1, next: in.Bytes(), data: in.Rest()},
		true
}

// eachChunk goes through those that it has.
func (s *spool) eachChunk(use func(chunk []byte) error) error {
	for at := (place{}); at != s.place; {
		e, found := s.read(&at)
		if !found {
			s.remove()
			return errors.New("the chunks that were kept on disk can no longer be read")
		}
		if e.isChunk {
			if err := use(e.data); err != nil {
				return err
			}
		}
	}
	return nil
}

// add syncs an entry. It gives the spool up rather than take the room that the state itself needs.
func (s *spool) add(e entry) {
	if s.file == nil {
		return
	}
	body := append(codec.AppendUints(nil, e.height), e.commitment[:]...)
	body = append(codec.AppendBytes(codec.AppendBool(body, e.isChunk), e.next), e.data...)
	fs, path := s.node.store.Scratch()
	usage, unknown := fs.GetDiskUsage(path)
	next := s.after(body)
	head := append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), next.check[:]...)
	_, headErr := s.file.WriteAt(head, s.end)
	_, bodyErr := s.file.WriteAt(body, s.end+int64(len(head)))
	s.place = next
	if errors.Join(headErr, bodyErr, s.file.SyncData(), s.count(e)) != nil ||
		unknown == nil && usage.AvailBytes < uint64(s.end) {
		s.remove()
	}
}

// clear begins again.
func (s *spool) clear() {
	s.remove()
	s.open()
}

// remove gives the spool up.
func (s *spool) remove() {
	s.close()
	s.node.removeSpool()
	s.progress = progress{}
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close()
		s.file = nil
	}
}
