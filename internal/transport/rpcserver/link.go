package rpcserver

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A link is what the requests from one address share, on any number of connections. One of many messages is slow
// through no fault of its client, so each is judged twice: all that the link carries against the whole time, and its
// own bytes against its share of that time. See journal/bugs/parallel-uploads-are-all-cut-as-stalled.md.
//
// Links in turn share the server's own, so a byte counts once for each link that is then awaited.
type link struct {
	host string
	// requests is guarded by the lock of links.
	requests int
	// awaited counts the server's links that have a message waiting.
	awaited *atomic.Int64

	mu sync.Mutex
	// waiting counts the messages whose next bytes are awaited.
	waiting int
	// carried is what the bytes of all bodies count for. The last of them came at heard.
	carried int64
	heard   time.Duration
	start   time.Time
	clock   linkTime
}

// A linkTime is a length of time, and the share of it that falls to each message that waits.
type linkTime struct{ whole, share time.Duration }

func newLink(host string, awaited *atomic.Int64) *link {
	return &link{host: host, awaited: awaited, start: time.Now()}
}

// await counts a message in, or with a sign of -1 out.
func (l *link) await(sign int) {
	if l.waiting += sign; l.waiting == max(sign, 0) {
		l.awaited.Add(int64(sign))
	}
}

// now is the time since the link's start. It must be called before each change to waiting.
func (l *link) now() linkTime {
	whole := time.Since(l.start)
	l.clock = linkTime{whole, l.clock.share + (whole-l.clock.whole)/time.Duration(max(1, l.waiting))}
	return l.clock
}

// links has those with a request in progress.
type links struct {
	mu      sync.Mutex
	byHost  map[string]*link
	awaited atomic.Int64
}

func (ls *links) join(address string) *link {
	host, _, _ := net.SplitHostPort(address) // A TCP peer's address always has a port.
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.byHost[host]
	if l == nil {
		l = newLink(host, &ls.awaited)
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
