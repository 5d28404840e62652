package gateway

import (
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
)

func TestTheLargestAnswersToABatchFitAStockGRPCClient(t *testing.T) {
	worst := []submit.Reply{{Code: event.Known, Index: math.MaxUint64, Height: math.MaxUint64}}
	for _, length := range []int{1, 128, 4000} {
		worst = append(worst, submit.Reply{Height: math.MaxUint64, Failure: &ferryv1.Failure{
			Cause: ferryv1.Cause_CAUSE_CLOSED, Retry: ferryv1.Retry_RETRY_SAME_KEY, RetryAfterMs: math.MaxUint32,
			Message: strings.Repeat("m", length),
		}})
	}
	replies := make([]submit.Reply, maxBatchCalls)
	for _, reply := range worst {
		reply.Position = maxBatchCalls - 1
		for i := range replies {
			replies[i] = reply
		}
		if size := proto.Size(batchResponse(replies)); size > 4<<20 {
			t.Errorf("with messages of %d bytes, the answers take %d", len(reply.Failure.GetMessage()), size)
		}
	}
}

// Of all JSON, a list of digits grows the most as a protobuf Value.
func TestTheLargestResultInJSONFitsAStockGRPCClient(t *testing.T) {
	_, _, value := content.Render([]byte("["+strings.Repeat("7,", limit.PayloadBytes/2)+"7]"),
		ferryv1.Encoding_ENCODING_JSON)
	if size := proto.Size(value); size == 0 || size > 2<<20 {
		t.Errorf("it takes %d bytes", size)
	}
}
