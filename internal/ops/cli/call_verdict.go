package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/inspect"
)

// awaitVerdict returns what is known of a call once its destination has decided it.
func awaitVerdict(ctx context.Context, c *client.Client, from string, saved client.Saved) (*ferryv1.CallStatus, error) {
	v, err := c.AwaitVerdict(ctx, from, saved)
	return &ferryv1.CallStatus{
		Stage: ferryv1.Stage_STAGE_SAVED, SavedHeight: saved.Height, Key: v.GetKey(), Pair: v.GetPair(),
		Index: v.GetIndex(), Verdict: v.GetVerdict(), Reason: v.GetReason(), Result: v.GetResult(),
	}, err
}

func printVerdict(cmd *cobra.Command, status *ferryv1.CallStatus, duplicate bool) error {
	call := inspect.CallOf(status)
	return Print(cmd, struct {
		inspect.Call
		EarlyVerdict bool `json:"early_verdict"`
		Duplicate    bool `json:"duplicate,omitempty"`
	}{call, true, duplicate}, func(w io.Writer) {
		writeCall(w, call)
		fmt.Fprintln(w, "note\tthis is the destination's verdict, and the outcome may not be applied yet")
	})
}
