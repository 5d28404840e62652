package cli

import (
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
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
)

// frozenBy begins the flags that are about the ledger which froze its peer.
const frozenBy = "frozen-by-"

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
func (a *app) verifyEvidence(cmd *cobra.Command, known *validators, encoded []byte) error {
	var untrusted proof.Evidence
	if err := json.Unmarshal(encoded, &untrusted); err != nil {
		return hint.Next(fmt.Errorf("the file is not evidence: %w", err), "make it with `ferry admin evidence`")
	}
	var failure error
	for _, root := range slices.Backward(known.roots) {
		sealed, err := proof.VerifySeal(a.verifiers(), known.trusting(root), &untrusted)
		failure = err
		if err != nil {
			continue
		}
		// The ledger cannot be asked, since the block may be one that it denies.
		if err := a.doubt(cmd, known, root); err != nil {
			return err
		}
		seal, block := &sealed.Seal, sealed.Block
		freeze, err := a.verifyFreeze(cmd, known.network, seal, &untrusted)
		if err != nil {
			return err
		}
		result := verifiedEvidence{
			From: seal.Source, To: seal.Destination, Height: block.Height,
			Time: time.UnixMilli(min(max(block.TimeMs, 0), lastPrintableMs)).UTC(),
			Head: linkedAt(seal.Head), Ack: linkedAt(seal.Ack),
			FrozenHeight: freeze.Height, Taken: linkedAt(freeze.Taken),
		}
		if !known.ledger.Traits().Attached {
			for _, key := range quorum.Validators(root.Data) {
				result.Validators = append(result.Validators, identity.PublicKey(key))
			}
		}
		if sealed.Start != nil {
			result.Start = new(linkedAt(*sealed.Start))
		}
		result.Unproven.Reason = untrusted.Accusation.Reason
		return Print(cmd, result, result.write)
	}
	return hint.Next(fmt.Errorf("NOT proven: %w", failure),
		"if %s has had validators that this network file lacks, give them with --%s", known.ledger.Name, known.flag)
}

func (a *app) verifyFreeze(
	cmd *cobra.Command, network *netfile.Network, seal *route.Seal, untrusted *proof.Evidence,
) (*proof.ProvenFreeze, error) {
	by := seal.Destination
	destination := network.Ledger(by)
	if destination == nil {
		return nil, hint.Next(fmt.Errorf("NOT proven: the network file has no ledger %.64q", by),
			"name the right file with --network")
	}
	known, err := validatorsOf(cmd, frozenBy, network, destination)
	if err != nil {
		return nil, err
	}
	var proven *proof.ProvenFreeze
	err = a.believe(cmd, known, untrusted.Freeze,
		func(verifiers *route.Verifiers, trusted proof.Trust) (_ *proof.Block, err error) {
			if proven, err = proof.VerifyFreeze(verifiers, trusted, seal, untrusted); err != nil {
				return nil, fmt.Errorf("the validators of %s attested the delivery, as they do every honest one, "+
					"but %w", seal.Source, err)
			}
			return &proven.Block, nil
		})
	return proven, err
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
