package postgres

import (
	"context"
	"errors"
	"slices"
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
	if err := complete(t.Context(), ledger, nil, row{Verb: "accept", Index: 1}, ""); !errors.Is(err, invalid) {
		t.Errorf("it ended with %v, and so would not be reported and tried again", err)
	}
}

func TestEachAttemptAtACompletionNamesItsFence(t *testing.T) {
	var named []string
	ledger := func(_ context.Context, req *ferryv1.CompleteRequest) (*ferryv1.CompleteResponse, error) {
		if named = append(named, req.Unless); !req.Refuse {
			return nil, &client.Refusal{TooLarge: true}
		}
		return new(ferryv1.CompleteResponse), nil
	}
	fence := client.FenceKey(3)
	err := complete(t.Context(), ledger, nil, row{Verb: "accept", Index: 1}, fence)
	if err != nil || !slices.Equal(named, []string{fence, fence}) {
		t.Errorf("its attempts named %q, and it ended with %v", named, err)
	}
}
