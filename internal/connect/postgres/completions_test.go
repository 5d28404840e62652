package postgres

import (
	"context"
	"errors"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

func TestACompletionThatIsInvalidForAnotherReasonDoesNotBecomeARefusal(t *testing.T) {
	invalid := &client.Refusal{Cause: ferryv1.Cause_CAUSE_INVALID, Message: "the service runs another contract"}
	ledger := func(_ context.Context, req *ferryv1.CompleteRequest) (*ferryv1.CompleteResponse, error) {
		if req.Refuse {
			t.Errorf("the call is refused with %q", req.Result)
		}
		return nil, invalid
	}
	if err := complete(t.Context(), ledger, nil, row{Verb: "accept", Index: 1}); !errors.Is(err, invalid) {
		t.Errorf("it ended with %v, and so would not be reported and tried again", err)
	}
}
