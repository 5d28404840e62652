package cli

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
)

// verifiedEvidence is the result of `verify` for a freeze's evidence.
type verifiedEvidence struct {
	From       string               `json:"from"`
	To         string               `json:"to"`
	Validators []identity.PublicKey `json:"validators"`
	Height     uint64               `json:"height"`
	Time       time.Time            `json:"time"`
	Start      *linked              `json:"start,omitempty"`
	Head       linked               `json:"head"`
	Ack        linked               `json:"ack"`
	// FrozenHeight is the block of To that froze From, when To had Taken that segment.
	FrozenHeight uint64 `json:"frozen_height"`
	Taken        linked `json:"taken"`
	Unproven     struct {
		Reason string `json:"reason,omitempty"`
	} `json:"unproven"`
}

// linked is a place on a route.
type linked struct {
	Segment uint64 `json:"segment"`
	Link    string `json:"link"`
}

func linkedAt(c route.Cursor) linked { return linked{c.Segment, hex.EncodeToString(c.Link[:])} }

func (l linked) String() string { return fmt.Sprintf("segment %d, link %.64s", l.Segment, l.Link) }

// verifyEvidence tries each set of validators, since evidence does not say which was in office.
func (a *app) verifyEvidence(
	cmd *cobra.Command, network *netfile.Network, source *netfile.Ledger, sets [][]identity.PublicKey, encoded []byte,
) error {
	var untrusted proof.Evidence
	if err := json.Unmarshal(encoded, &untrusted); err != nil {
		return hint.Next(fmt.Errorf("the file is not evidence: %w", err), "make it with `ferry admin evidence`")
	}
	var failure error
	for set, validators := range slices.Backward(sets) {
		trusted := trustIn(network, source, validators)
		sealed, err := proof.VerifySeal(a.verifiers(), trusted, &untrusted)
		failure = err
		if err != nil {
			continue
		}
		// The ledger cannot be asked, since the block may be one that it denies.
		if !a.mayTrust(cmd, trusted, set == len(sets)-1) {
			return hint.Next(retiredError(source.Name), retiredAdvice)
		}
		seal, block := &sealed.Seal, sealed.Block
		freeze, height, err := a.verifyFreeze(cmd, network, seal, &untrusted)
		if err != nil {
			return err
		}
		result := verifiedEvidence{
			From: seal.Source, To: seal.Destination, Validators: validators, Height: block.Height,
			Time: time.UnixMilli(min(max(block.TimeMs, 0), lastPrintableMs)).UTC(),
			Head: linkedAt(seal.Head), Ack: linkedAt(seal.Ack), FrozenHeight: height, Taken: linkedAt(freeze.Taken),
		}
		if sealed.Start != nil {
			result.Start = new(linkedAt(*sealed.Start))
		}
		result.Unproven.Reason = untrusted.Accusation.Reason
		return Print(cmd, result, result.write)
	}
	return hint.Next(fmt.Errorf("NOT proven: %w", failure),
		"if %s has had validators that this network file lacks, give them with --validators", source.Name)
}

func (a *app) verifyFreeze(
	cmd *cobra.Command, network *netfile.Network, seal *route.Seal, untrusted *proof.Evidence,
) (route.Freeze, uint64, error) {
	by := seal.Destination
	destination := network.Ledger(by)
	if destination == nil {
		return route.Freeze{}, 0, hint.Next(fmt.Errorf("NOT proven: the network file has no ledger %.64q", by),
			"name the right file with --network")
	}
	sets, err := validatorSets(cmd, "frozen-by-validators", destination)
	if err != nil {
		return route.Freeze{}, 0, err
	}
	latest, trusted := trustIn(network, destination, sets[len(sets)-1]), trustIn(network, destination, sets[0])
	check := func(trusted proof.Trust) error {
		_, _, err := proof.VerifyFreeze(a.verifiers(), trusted, seal, untrusted)
		return err
	}
	freeze, height, err := proof.VerifyFreeze(a.verifiers(), trusted, seal, untrusted)
	if err != nil {
		err = fmt.Errorf("NOT proven: the validators of %s attested the delivery, as they do every honest one, but %w",
			untrusted.Ledger, err)
		older := tooOld(a.firstOf(network, by), trusted, "frozen-by-validators", check)
		return route.Freeze{}, 0,
			cmp.Or(older, hint.Next(err, "do not act on it; ask the admin of %s to export the evidence again", by))
	}
	if !a.mayTrust(cmd, latest, check(latest) == nil) {
		return route.Freeze{}, 0, hint.Next(retiredError(by), retiredAdvice)
	}
	return freeze, height, nil
}

// lastPrintableMs ends the year 9999, as JSON's times do. A ledger that lies may attest any time.
const lastPrintableMs = 253402300799999

func (v verifiedEvidence) write(w io.Writer) {
	fmt.Fprintf(w, "proven\tthe validators of %s attested this for %q\nblock\t%d, at %s\n", v.From, v.To, v.Height,
		v.Time.Format(time.RFC3339Nano))
	if v.Start != nil {
		fmt.Fprintf(w, "follows\t%s\n", v.Start)
	}
	fmt.Fprintf(w, "seals\t%s\nacks\t%s\n", v.Head, v.Ack)
	for _, key := range v.Validators {
		fmt.Fprintf(w, "validator\t%s\n", key)
	}
	fmt.Fprintf(w, "\nproven\t%s froze %s for it\nblock\t%d\nit took\t%s\n", v.To, v.From, v.FrozenHeight, v.Taken)
	fmt.Fprintf(w, "\nnot proven\tthat %s was right to\n", v.To)
	if v.Unproven.Reason != "" {
		fmt.Fprintf(w, "reason\t%q\n", v.Unproven.Reason)
	}
}
