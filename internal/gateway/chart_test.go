package gateway_test

import (
	"fmt"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// It opens a sixteenth of the streams that a token may have, so that the test itself is small.
func TestATokenWithinItsLimitsFitsTheMemoryThatTheChartRequests(t *testing.T) {
	t.Parallel()
	const streams, parts, chartMiB = 2048, 16, 512
	n, port := start(t)
	usedMiB := func() float64 {
		return (n.Metric("port.gateway0", "go_memstats_stack_inuse_bytes") +
			n.Metric("port.gateway0", "go_memstats_heap_inuse_bytes")) / (1 << 20)
	}
	before := usedMiB()
	for range streams {
		stream, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Live: true})
		n.Must(err)
		defer stream.Close()
		_, err = stream.Receive()
		n.Must(err)
	}
	var wrong error
	if all := parts * (usedMiB() - before); all > chartMiB {
		wrong = fmt.Errorf("one token's idle streams can take %.0f MiB", all)
	}
	openbug.Shows(t, "A token within its limits can outgrow the memory that the chart requests for a gateway", wrong)
}
