package cli

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
)

// verifiedVerdict is the result of `verify` for a destination's proof.
type verifiedVerdict struct {
	provenCall
	Height uint64    `json:"decided_height"`
	Time   time.Time `json:"time"`
	// Payload and Result are in the proof only if the service is a worker's, and not always then.
	Payload inspect.Data `json:"payload,omitempty"`
	Result  inspect.Data `json:"result,omitempty"`
	// Deal is the ID of a leg's deal, and Terms are that deal's.
	Deal  string       `json:"deal,omitempty"`
	Terms inspect.Data `json:"terms,omitempty"`
	// Waived says that the destination's admin gave up the call's Commit, Abort or Abandon.
	Waived    bool             `json:"waived,omitempty"`
	Documents []provenDocument `json:"documents,omitempty"`
}

func (a *app) verifyVerdict(cmd *cobra.Command, known *validators, untrusted *proof.Proof) error {
	if cmd.Flags().Changed("payload") {
		return usageError{errors.New("--payload is for the source's proof of an outcome, and this is the " +
			"destination's proof of a verdict")}
	}
	var proven *proof.ProvenVerdict
	if err := a.believe(cmd, known, untrusted.Verdicts,
		func(verifiers *route.Verifiers, trusted proof.Trust) (_ *proof.Block, err error) {
			if proven, err = proof.VerifyVerdict(verifiers, trusted, untrusted); err != nil {
				return nil, err
			}
			return &proven.Block, nil
		}); err != nil {
		return err
	}
	documents, err := provenDocuments(cmd, untrusted, []string{"call", "result"}, proven.Attachments,
		proven.ResultAttachments)
	if err != nil {
		return err
	}
	result := verifiedVerdict{
		provenCall: provenCallOf(proven.Peer, untrusted.Ledger, proven.Pair, proven.Index, proven.Reason),
		Height:     proven.Height, Time: proven.Time, Payload: proven.Payload, Result: proven.Result,
		Deal: hex.EncodeToString(proven.Deal), Terms: proven.Terms, Waived: proven.Waived(), Documents: documents,
	}
	return Print(cmd, result, result.write)
}

func (v verifiedVerdict) write(w io.Writer) {
	fmt.Fprintf(w, "proven\tdecided in block %d of %s\npair\t%s\nindex\t%d\n", v.Height, v.Pair.Destination(),
		v.Pair, v.Index)
	fmt.Fprintf(w, "verdict\t%s\ntime\t%s\n", ending(v.Verdict, v.Reason), v.Time.Format(timeToMillisecond))
	if writeProvenDocuments(w, v.Documents); v.Deal != "" {
		fmt.Fprintf(w, "deal\t%s\n", v.Deal)
		writeTerms(w, v.Terms)
	}
	if v.Waived {
		fmt.Fprintln(w, "handler\twaived")
		return
	}
	// A verdict does not say whether what it lacks was empty.
	if len(v.Payload) > 0 {
		fmt.Fprintf(w, "payload\t%q\n", v.Payload)
	}
	if len(v.Result) > 0 {
		fmt.Fprintf(w, "result\t%q\n", v.Result)
	}
}
