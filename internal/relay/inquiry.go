package relay

import (
	"sync"
	"time"

	"tidewater.example/ferry/internal/transport/ration"
)

// An inquiry, which is an audit or a comparison, opens a connection to every node of a ledger. On starved machines
// every link gives a reason for one, and the handshakes then cost more than the carrying. So a relay has a budget.
const (
	// The budget holds mostInquiries, which covers the loss of a host, and gains one in every inquiryEvery.
	mostInquiries = 8
	inquiryEvery  = 4 * time.Second
	// rewardInquiries are earned by catching a liar: its own, and those at the other ends of its routes.
	rewardInquiries = 4
)

// inquiries is the budget. The zero value is whole.
type inquiries struct {
	mu     sync.Mutex
	ration ration.Ration
}

func (b *inquiries) spend(now time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.ration.Spend(now, inquiryEvery, mostInquiries*inquiryEvery)
}

func (b *inquiries) reward() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ration.Refund(rewardInquiries * inquiryEvery)
}

// mayInquire spends nothing if there are no other nodes, or the last inquiry's connections are still open.
func (l *link) mayInquire(now time.Duration) bool {
	last := time.Duration(l.inquiredAt.Load())
	free := len(l.nodes) == 1 || last != 0 && now-last < ping
	if !free && !l.relay.inquiries.spend(now) {
		return false
	}
	l.inquiredAt.Store(int64(now))
	return true
}
