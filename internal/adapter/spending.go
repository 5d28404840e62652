package adapter

import "time"

const (
	// Funds are low when they pay for so few of the largest transactions, or would be spent within fundsNotice.
	leastTransactions = 10
	fundsNotice       = 48 * time.Hour
	// Spending is measured over one to two of these, so that a short burst is not taken for the usual rate.
	spendingSpan = time.Hour
)

// funds is how many of the largest transactions the adapter could pay for at some time.
type funds struct {
	at           time.Time
	transactions float64
}

// spending remembers two earlier balances, and the last. A payment into the account starts it afresh.
type spending struct{ older, newer, last funds }

func (s *spending) runsLow(now funds) bool {
	if now.transactions > s.last.transactions {
		s.older, s.newer = now, now
	} else if now.at.Sub(s.newer.at) >= spendingSpan {
		s.older, s.newer = s.newer, now
	}
	s.last = now
	hours := max(now.at.Sub(s.older.at), spendingSpan).Hours()
	hourly := (s.older.transactions - now.transactions) / hours
	return now.transactions < leastTransactions || now.transactions < hourly*fundsNotice.Hours()
}
