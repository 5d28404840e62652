package catchup

import (
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/internal/wire/route"
)

// A spool keeps the confirmed chunks of a copy on disk, so that a node which restarts goes on from there while its
// peers still pin that state. It is never synced, and a failure only costs what must be copied again.
//
// The file has the block's height, and then each chunk's length, check and message. A check covers the one before,
// and the first covers the block's commitment, so nothing torn or left by another copy is taken.
type spool struct {
	node *Node
	// file is nil once it has failed.
	file  vfs.File
	end   int64
	check route.Hash
}

const heightBytes, lengthBytes = 8, 4

// spooledHeight is that of an interrupted copy, or zero.
func (n *Node) spooledHeight() uint64 {
	fs, path := n.store.Scratch()
	file, err := fs.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	var height [heightBytes]byte
	if _, err := io.ReadFull(file, height[:]); err != nil {
		return 0
	}
	return binary.BigEndian.Uint64(height[:])
}

func (n *Node) removeSpool() {
	fs, path := n.store.Scratch()
	_ = fs.Remove(path) // there is seldom one
}

func (n *Node) openSpool(height uint64, commitment route.Hash) *spool {
	fs, path := n.store.Scratch()
	s := &spool{node: n, check: commitment}
	if file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err == nil {
		s.file = file
	}
	s.write(binary.BigEndian.AppendUint64(nil, height))
	return s
}

func (s *spool) checkOf(message []byte) route.Hash {
	digest := sha256.Sum256(message)
	return sha256.Sum256(slices.Concat(s.check[:], digest[:]))
}

// next returns the next chunk that an earlier run has kept, or nil.
func (s *spool) next() *catchupv1.ReadStateResponse {
	if s.file == nil {
		return nil
	}
	from := io.NewSectionReader(s.file, s.end, math.MaxUint32)
	var head [lengthBytes + sha256.Size]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return nil
	}
	message, err := io.ReadAll(io.LimitReader(from, min(int64(binary.BigEndian.Uint32(head[:])), maxMessageBytes)))
	check, chunk := s.checkOf(message), new(catchupv1.ReadStateResponse)
	if err != nil || check != route.Hash(head[lengthBytes:]) || proto.Unmarshal(message, chunk) != nil {
		return nil
	}
	s.end, s.check = s.end+int64(len(head)+len(message)), check
	return chunk
}

func (s *spool) add(chunk *catchupv1.ReadStateResponse) {
	message, _ := proto.Marshal(chunk) // it has only bytes
	s.check = s.checkOf(message)
	s.write(append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), s.check[:]...))
	s.write(message)
}

// write gives the spool up rather than take the room that the state itself needs.
func (s *spool) write(data []byte) {
	if s.file == nil {
		return
	}
	fs, path := s.node.store.Scratch()
	usage, unknown := fs.GetDiskUsage(path)
	_, err := s.file.WriteAt(data, s.end)
	s.end += int64(len(data))
	if err != nil || unknown == nil && usage.AvailBytes < uint64(s.end) {
		s.close()
		s.node.removeSpool()
	}
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close()
		s.file = nil
	}
}
