package webhook

import (
	"bytes"
	"context"
	"fmt"

	"tidewater.example/ferry/client"
)

const (
	// leastRoom is the size of request that every service must take.
	leastRoom = 4 << 10
	// verdictBytes is more than a verdict's own fields add to those of its offer, apart from the result.
	verdictBytes = 128
	// attachmentBytes is more than one of the result's documents adds.
	attachmentBytes = 128
)

// ensureRoom returns a vote only once the service has taken a request as large as the verdict, which has both payload
// and result. If it has not yet, it gets the offer again, padded to that size. See journal/webhook-contract.md.
func (e *endpoint) ensureRoom(ctx context.Context, offer message, vote client.Vote) (client.Vote, error) {
	var result data
	result.Result, result.ResultBase64 = render(vote.Result)
	growth := verdictBytes + attachmentBytes*len(vote.Attachments) + len(encode(result)) - len(encode(data{}))
	size := len(offer.body) + growth
	if int64(size) <= max(leastRoom, e.room.Load()) {
		return vote, nil
	}
	offer.body = append(offer.body, bytes.Repeat([]byte(" "), growth)...)
	err := e.post(ctx, offer, nil)
	if isTooLarge(err) {
		why := fmt.Appendf(nil, "the service does not take a request of %d bytes, as this call's verdict needs", size)
		return client.Vote{Refuse: true, Result: why}, nil
	}
	return vote, err
}

// noteRoom keeps what an answer shows of the service's limit. Writers that race store a size that was taken all the
// same, which costs only another padded offer.
func (e *endpoint) noteRoom(size int, failure error) {
	if isTooLarge(failure) {
		e.room.Store(0) // The limit may have been lowered.
	} else if failure == nil && int64(size) > e.room.Load() {
		e.room.Store(int64(size))
	}
}
