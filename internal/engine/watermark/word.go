package watermark

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"
)

// ticketLife is long enough to go round a ledger's machines and start them. No event could end a ticket, since the
// ledger may run on other machines.
const ticketLife = time.Hour

// Word is an operator's, that a stopped node's data is the latest. The zero value is that of a ledger's
// founder, that there is no data yet.
type Word struct {
	TimeMs int64 `json:"vouched_ms,omitempty"`
	// Marked is the height of the watermark at that time.
	Marked uint64 `json:"vouched_mark,omitempty"`
}

// Issue leaves a ticket for the node's next start beside its trace. A backup has the word too, but never the ticket.
func (w Word) Issue(trace string) error {
	// The directory may be another user's, so no link is followed.
	ticket, err := os.OpenFile(w.ticket(trace), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("leave word for the next start: %w", err)
	}
	return ticket.Close()
}

// redeem reports whether there is a ticket that is still good for a watermark of this height, and uses it up. A node
// that has marked nothing keeps it, since no trace can stand in for it yet.
func (w Word) redeem(trace string, marked uint64) bool {
	ticket, err := os.Lstat(w.ticket(trace))
	if err != nil || marked > 0 && os.Remove(w.ticket(trace)) != nil {
		return false
	}
	given := time.UnixMilli(cmp.Or(w.TimeMs, ticket.ModTime().UnixMilli()))
	return marked == w.Marked && time.Since(given) < ticketLife
}

func (w Word) ticket(trace string) string {
	return trace + fmt.Sprintf(wordFormat, w.TimeMs, w.Marked) + ".ticket"
}
