package mux

import (
	"encoding/binary"
	"sync/atomic"
	"time"
)

const (
	// widestCredit carries 240 MB/s over a round trip of 200 ms.
	widestCredit = 48 << 20
	// spareCredit is what all the streams of a process may have beyond creditBytes each.
	spareCredit = 256 << 20
)

// lentCredit is the part of spareCredit that streams have.
var lentCredit atomic.Int64

// returnCredit gives back what the receiver has read, under the lock. On a connection with sides it gives more or
// less than that, so that the window follows what the receiver takes in a round trip.
func (s *stream) returnCredit() {
	c, more := s.conn, 0
	// A server widens only the calls whose memory it counts.
	if trip := time.Duration(c.sides.trip.Load()); trip > 0 && (c.accept == nil || s.admission.Hold != nil) {
		s.taken.Add(time.Since(c.born), trip, s.read)
		more = max(s.taken.Window(creditBytes, widestCredit)-s.window, -s.read)
		if lentCredit.Add(int64(more)) > spareCredit && more > 0 {
			lentCredit.Add(-int64(more))
			more = 0
		}
	}
	c.queue(s.call, kindCredit, binary.BigEndian.AppendUint32(nil, uint32(s.read+more)))
	c.flush()
	s.window, s.owed, s.read = s.window+more, s.owed-s.read, 0
}

// narrow ends a finished stream's loan, under the lock.
func (s *stream) narrow() {
	lentCredit.Add(int64(creditBytes - s.window))
	s.window = creditBytes
}
