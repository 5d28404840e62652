package ledger

import (
	"context"
	"fmt"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
)

// lookForApprovalEvery is short beside the time that a person takes to approve.
const lookForApprovalEvery = 300 * time.Millisecond

// UnapprovedError is a change that the ledger has recorded, and that takes effect if other admins approve it (G1).
type UnapprovedError struct {
	Ledger string
	// Number is its place in the ledger's log.
	Number uint64
	Detail string
}

func (e *UnapprovedError) Error() string {
	return fmt.Sprintf("ledger %s waits for approval: %s", e.Ledger, e.Detail)
}

type tellKey struct{}

// TellUnapproved returns a context under which Admin calls tell when it begins to wait for approvals.
func TellUnapproved(ctx context.Context, tell func(*UnapprovedError)) context.Context {
	return context.WithValue(ctx, tellKey{}, tell)
}

// AdminLog returns some entries of the admins' log from a number on, and the number of its last.
func (c *Client) AdminLog(ctx context.Context, from uint64, limit uint32) ([]registry.LogEntry, uint64, error) {
	response, err := read(ctx, c, service.AdminLog, &ledgerv1.AdminLogRequest{From: from, Limit: limit})
	if err != nil {
		return nil, 0, err
	}
	entries := make([]registry.LogEntry, len(response.Entries))
	for i, encoded := range response.Entries {
		if entries[i], err = registry.DecodeLogEntry(encoded); err != nil {
			return nil, 0, c.wrap(err)
		}
		entries[i] = entries[i].At(time.Now().UnixMilli())
	}
	return entries, response.Last, nil
}

// Admin is Sign, and also waits for any approvals that the change needs. If ctx ends before those have come, the error
// is an *UnapprovedError.
func (c *Client) Admin(ctx context.Context, change registry.Change) (uint64, error) {
	height, unapproved, err := c.Sign(ctx, change)
	if unapproved == nil {
		return height, err
	}
	entry, err := c.AwaitApprovals(ctx, unapproved, func(registry.LogEntry) bool { return false })
	return entry.Height, err
}

// AwaitApprovals returns an entry once it is made, or waits with signatures that suffice. It fails like Admin.
func (c *Client) AwaitApprovals(
	ctx context.Context, unapproved *UnapprovedError, suffice func(registry.LogEntry) bool,
) (none registry.LogEntry, _ error) {
	tell, untold := ctx.Value(tellKey{}).(func(*UnapprovedError))
	for more := true; more; more = wake.Sleep(ctx, lookForApprovalEvery) {
		entries, _, err := c.AdminLog(ctx, unapproved.Number, 1)
		switch {
		case Refusal(err):
			return none, err // The change may have replaced this very key.
		case len(entries) == 0:
		case entries[0].Standing == registry.Made, entries[0].Standing == registry.Waiting && suffice(entries[0]):
			return entries[0], nil
		case entries[0].Standing != registry.Waiting:
			return none, &RefusedError{
				c.config.Name, event.Conflict, fmt.Sprintf("change %d is %s", unapproved.Number, entries[0].Standing),
			}
		}
		if untold {
			tell(unapproved)
			untold = false
		}
	}
	return none, unapproved
}
