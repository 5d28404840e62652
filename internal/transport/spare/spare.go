// Package spare lends buffers, so that bytes which only pass through a process make no garbage.
//
// A buffer has one owner. Whoever puts it back must not touch it again, and one that is never put back is collected.
// See journal/documents.md.
package spare

import (
	"math/bits"
	"sync"
	"weak"

	pool "github.com/libp2p/go-buffer-pool"
)

// LargeBytes is the size of the least large buffer, and the others' are its doubles. So a mebibyte of content fits with
// its framing, where a power of two would take twice the memory.
const LargeBytes = 1<<20 + 4<<10

// smallBytes is the largest buffer that each thread may keep for itself.
const smallBytes = 512 << 10

// A shelf has the idle large buffers of one size. A sync.Pool would keep one for each thread, which no other can take.
type shelf struct {
	mu   sync.Mutex
	idle []weak.Pointer[[]byte]
}

var (
	shelves [bits.UintSize]shelf
	// recent is never read. It keeps an idle buffer through one collection, and no longer.
	recent sync.Pool
)

// Get returns a buffer of that length, with whatever its last owner left in it.
func Get(length int) []byte {
	if length <= smallBytes {
		return pool.Get(length)
	}
	doublings := bits.Len(uint((length - 1) / LargeBytes))
	if buffer := shelves[doublings].take(); buffer != nil {
		return buffer[:length]
	}
	return make([]byte, length, LargeBytes<<doublings)
}

// Put gives up a buffer, which may be nil or have come from elsewhere.
func Put(buffer []byte) {
	if cap(buffer) <= smallBytes {
		pool.Put(buffer)
	} else if cap(buffer) >= LargeBytes {
		shelves[bits.Len(uint(cap(buffer)/LargeBytes))-1].add(buffer)
	}
}

func (s *shelf) add(buffer []byte) {
	idle := weak.Make(&buffer)
	recent.Put(&buffer)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, idle)
}

// take prefers the latest, so that those which a burst has left over are collected.
func (s *shelf) take() (buffer []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for buffer == nil && len(s.idle) > 0 {
		last := len(s.idle) - 1
		if kept := s.idle[last].Value(); kept != nil {
			buffer, *kept = *kept, nil
		}
		s.idle = s.idle[:last]
	}
	return buffer
}
