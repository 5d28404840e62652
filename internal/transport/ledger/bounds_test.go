package ledger_test

import (
	"context"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
)

// An inflater answers a survey with so many ages, each of one byte on the link and eight in memory.
type inflater struct {
	ledgerv1connect.UnimplementedLedgerServiceHandler
	ages int
}

func (i inflater) Survey(context.Context, *ledgerv1.SurveyRequest) (*ledgerv1.SurveyResponse, error) {
	return &ledgerv1.SurveyResponse{Brief: &ledgerv1.Brief{HeadAgesMs: make([]uint64, i.ages)}}, nil
}

func TestANodeCannotInflateASurvey(t *testing.T) {
	_, err := clientOf(t, serve(t, 1, inflater{ages: 1 << 20})).Survey(t.Context(), &ledgerv1.SurveyRequest{})
	if connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("a survey of a megabyte got %v", err)
	}
	if kept := clientOf(t, serve(t, 1, inflater{ages: 1000})).SurveyAll(t.Context()); len(kept) > 0 {
		t.Error("an audit keeps a survey with ages and no heads")
	}
}
