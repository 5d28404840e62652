package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
)

// verified is the result of `verify`.
type verified struct {
	Key string `json:"key"`
	provenCall
	Result inspect.Data `json:"result"`
	Waived bool         `json:"waived"`
	Agreed bool         `json:"agreed,omitempty"`
	Height uint64       `json:"settled_height"`
	Time   time.Time    `json:"time"`
	// Parent is set if the proof discloses it.
	Parent *inspect.Parent `json:"parent,omitempty"`
	Deal   *inspect.Deal   `json:"deal,omitempty"`
	// PayloadChecked says that the call had the payload in --payload.
	PayloadChecked bool             `json:"payload_checked"`
	Documents      []provenDocument `json:"documents,omitempty"`
	// Note says what a proof does not show, where the other fields might suggest that it does.
	Note string `json:"note,omitempty"`
}

// provenCall is what the proofs of both ledgers say of a call.
type provenCall struct {
	Pair    inspect.Pair `json:"pair"`
	Index   uint64       `json:"index"`
	Verdict string       `json:"verdict"`
	Reason  string       `json:"reason,omitempty"`
}

func provenCallOf(source, destination string, pair route.Pair, index uint64, reason contract.Reason) provenCall {
	named := inspect.Pair{From: source + "/" + pair.From, To: destination + "/" + pair.To, Lane: pair.Lane}
	if reason == contract.Executed || reason == contract.Pending {
		return provenCall{named, index, reason.String(), ""}
	}
	return provenCall{named, index, "rolled back", reason.String()}
}

func (a *app) verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "verify FILE",
		Short:   "Check a proof, or a freeze's evidence, against the validators in the network file",
		GroupID: GroupInspect, Args: Arguments(1, 1),
	}
	payloadFiles := cmd.Flags().StringArray("payload",
		nil, "also require that the call's payload was the content of this `file`, or the JSON in it as a gateway "+
			"stores that; for a deal, give one for each leg")
	cmd.Flags().StringArray("attachment", nil,
		"also require that this `file` is a document of the call, of a leg or of the result; may be repeated")
	cmd.Flags().StringSlice("validators", nil,
		"trust these `keys` as the ledger's validators, instead of asking who is in office")
	cmd.Flags().BytesBase64("root", nil, "in their place, the `data` of an attached ledger's trust root, in base64")
	cmd.Flags().Bool(trustRetired, false,
		"also trust validators who have retired or may have unbonded, although their keys could sign anything")
	cmd.Flags().Bool(signaturesOnly, false,
		"succeed even if the ledger does not confirm the block, which a recovery may have abandoned")
	cmd.Flags().StringSlice(frozenBy+"validators", nil,
		"for evidence, the same `keys` for the ledger that froze its peer")
	cmd.Flags().BytesBase64(frozenBy+"root", nil, "in their place, the `data` of that ledger's trust root")
	addSettlementFlags(cmd)
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		// An empty value, as from a script's unset variable, must not pass for a check that was made.
		withPayload := cmd.Flags().Changed("payload")
		encoded, err := os.ReadFile(args[0])
		if err != nil {
			return err
		}
		if encoded, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), encoded); err != nil {
			return err
		}
		var untrusted proof.Proof
		if err := json.Unmarshal(encoded, &untrusted); err != nil {
			return hint.Next(fmt.Errorf("%s is not a proof: %w", args[0], err), "make one with `ferry proof`")
		}
		network = a.upToDate(cmd.Context(), network, nil, rollPatience)
		source := network.Ledger(untrusted.Ledger)
		if source == nil {
			return hint.Next(fmt.Errorf("the network file has no ledger %.64q", untrusted.Ledger),
				"name the right file with --network")
		}
		known, err := validatorsOf(cmd, "", network, source)
		if err != nil {
			return err
		}
		if untrusted.Format == proof.EvidenceFormat {
			for _, flag := range []string{"payload", "attachment"} {
				if cmd.Flags().Changed(flag) {
					return usageError{fmt.Errorf("--%s is for the proof of a call, and this is a freeze's evidence",
						flag)}
				}
			}
			return a.verifyEvidence(cmd, known, encoded)
		}
		for _, flag := range []string{frozenBy + "validators", frozenBy + "root"} {
			if cmd.Flags().Changed(flag) {
				return usageError{fmt.Errorf("--%s is for a freeze's evidence, and this is the proof of a call", flag)}
			}
		}
		if untrusted.Format == proof.VerdictFormat {
			return a.verifyVerdict(cmd, known, &untrusted)
		}
		var proven *proof.Proven
		if err := a.believe(cmd, known, untrusted.Outcomes,
			func(verifiers *route.Verifiers, trusted proof.Trust) (_ *proof.Block, err error) {
				if proven, err = proof.Verify(verifiers, trusted, &untrusted); err != nil {
					return nil, err
				}
				return &proven.Block, nil
			}); err != nil {
			return err
		}
		if withPayload {
			if err := checkPayloads(proven, *payloadFiles); err != nil {
				return err
			}
		}
		result := verified{
			provenCall: provenCallOf(source.Name, proven.Peer, proven.Pair, proven.Index, proven.Reason),
			Key:        proven.Key, Result: proven.Result, Waived: proven.Waived, Agreed: proven.Agreed,
			Height: proven.Height, Time: proven.Time, Parent: inspect.ParentOf(proven.Parent),
			PayloadChecked: withPayload, Deal: inspect.DealOf(proven.Deal.Status()),
		}
		if result.Documents, err = outcomeDocuments(cmd, &untrusted, proven); err != nil {
			return err
		}
		if result.Note, err = checkAgreement(cmd, network, source.Name, &proven.Outcome); err != nil {
			return err
		}
		return Print(cmd, result, result.write)
	})
	return cmd
}

// checkPayloads takes the files as they are, or else with all JSON among them as a gateway stores that.
func checkPayloads(proven *proof.Proven, files []string) error {
	var payloads, stored [][]byte
	for _, file := range files {
		payload, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		payloads = append(payloads, payload)
		if compact, isJSON := content.StoredJSON(payload); isJSON {
			payload = compact
		}
		stored = append(stored, payload)
	}
	if !proven.Sent(payloads...) && !proven.Sent(stored...) {
		return hint.Next(errors.New("NOT proven: the call had another payload"),
			"compare the file with what was sent, to the last newline; a deal takes one for each leg, in order")
	}
	return nil
}

func (v verified) write(w io.Writer) {
	verdict := ending(v.Verdict, v.Reason)
	if v.Agreed {
		verdict += ", by a settlement"
	}
	if v.Waived {
		verdict += ", handler waived"
	}
	payload := "not checked; give --payload"
	if v.PayloadChecked {
		payload = "matches"
	}
	fmt.Fprintf(w, "proven\tin block %d of %s\nkey\t%q\npair\t%s\nindex\t%d\nverdict\t%s\nresult\t%q\npayload\t%s\n",
		v.Height, v.Pair.Source(), v.Key, v.Pair, v.Index, verdict, v.Result, payload)
	writeProvenDocuments(w, v.Documents)
	fmt.Fprintf(w, "time\t%s\n", v.Time.Format(timeToMillisecond))
	if v.Note != "" {
		fmt.Fprintf(w, "note\t%s\n", v.Note)
	}
	if writeLegs(w, v.Deal, v.Reason); v.Parent != nil {
		fmt.Fprintf(w, "parent\t%s\n", v.Parent)
	}
}
