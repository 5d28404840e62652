package cli

import (
	"fmt"
	"strings"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/hint"
)

func TestInvokeAdvisesANewKeyOnlyAfterAConflict(t *testing.T) {
	for err, want := range map[error]string{
		&client.Refusal{Cause: ferryv1.Cause_CAUSE_CONFLICT}: "a new key",
		&client.Refusal{Cause: ferryv1.Cause_CAUSE_INVALID}:  "again with --key k",
		client.ErrUnknown: "again with --key k",
	} {
		if got := hint.Of(adviseOnInvoke(fmt.Errorf("invoke: %w", err), "k")); !strings.HasSuffix(got, want) {
			t.Errorf("after %#v the advice is %q, want one that ends in %q", err, got, want)
		}
	}
}
