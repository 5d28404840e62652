package rpcserver

import (
	"net"
	"sync"
	"time"
)

// A link is what the requests from one address share, on any number of connections. One of many messages is slow
// through no fault of its client, so each is judged twice: all that the link carries against the whole time, and its
// own bytes against its share of that time. See journal/bugs/parallel-uploads-are-all-cut-as-stalled.md.
type link struct {
	host string
	// requests is guarded by the lock of links.
	requests int

	mu sync.Mutex
	// waiting counts the messages whose next bytes are awaited.
	waiting int
	// carried counts the bytes of all bodies. The last of them came at heard.
	carried int64
	heard   time.Duration
	start   time.Time
	clock   linkTime
}

// A linkTime is a length of time, and the share of it that falls to each message that waits.
type linkTime struct{ whole, share time.Duration }

func newLink(host string) *link { return &link{host: host, start: time.Now()} }

// now is the time since the link's start. It must be called before each change to waiting.
func (l *link) now() linkTime {
	whole := time.Since(l.start)
	l.clock = linkTime{whole, l.clock.share + (whole-l.clock.whole)/time.Duration(max(1, l.waiting))}
	return l.clock
}

// links has those with a request in progress.
type links struct {
	mu     sync.Mutex
	byHost map[string]*link
}

func (ls *links) join(address string) *link {
	host, _, _ := net.SplitHostPort(address) // A TCP peer's address always has a port.
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.byHost[host]
	if l == nil {
		l = newLink(host)
		ls.byHost[host] = l
	}
	l.requests++
	return l
}

func (ls *links) leave(l *link) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l.requests--; l.requests == 0 {
		delete(ls.byHost, l.host)
	}
}
