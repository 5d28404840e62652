package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	trustRetired   = "trust-retired"
	retiredAdvice  = "give --" + trustRetired + " if nobody can have misused those keys"
	disownedAdvice = "do not act on it: it is forged, or of a lost history"
	// confirmWait allows for a block that must come from the archive.
	confirmWait = 30 * time.Second
)

// A checker verifies a file from a trusted root, and returns the block of the statement that it proves.
type checker func(*route.Verifiers, proof.Trust) (*proof.Block, error)

// believe checks the proof of a statement. Validators who have left can sign a false proof that looks like any true one
// of their time. So unless its signers are in office, the ledger itself must confirm the block, and give its time.
// See journal/who-is-in-office.md.
func (a *app) believe(cmd *cobra.Command, known *validators, statement []byte, check checker) error {
	first := known.trusting(known.roots[0])
	block, err := check(a.verifiers(), first)
	// No attested rotation leads to validators who were reseated, so only the network file vouches for those.
	for i := 0; err != nil && i < len(known.reseated); i++ {
		if later, errLater := check(a.verifiers(), known.trusting(known.reseated[i])); errLater == nil {
			block, err = later, nil
		}
	}
	var doubt error
	if err == nil {
		if doubt = a.doubt(cmd, known, block.Root); doubt == nil {
			doubt = a.checkOwned(cmd, known, block, statement)
		}
	} else {
		var errRestarted error
		if block, errRestarted = check(a.verifiers().AcrossRestarts(), first); errRestarted != nil {
			return cmp.Or(a.tooOld(known, check), notProven(err))
		}
		if trustsRetired(cmd) {
			doubt = unconfirmed(cmd, known.ledger, block)
		} else {
			doubt = hint.Next(fmt.Errorf("NOT proven: it was signed across a restart of %s", first.Ledger),
				retiredAdvice)
		}
	}
	if doubt == nil || errors.Is(doubt, proof.ErrDisowned) {
		return doubt
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), confirmWait)
	defer cancel()
	var made time.Time
	client, err := admin.Dial(known.network, a.layout(), known.ledger)
	if err == nil {
		defer client.Close()
		// Confirm would wait for a ledger that is down.
		_, err = client.Info(ctx, &ledgerv1.InfoRequest{})
	}
	if err == nil {
		made, err = proof.Confirm(ctx, client, block.Height, statement)
	}
	switch {
	case err == nil:
		block.Time = made
		return nil
	case errors.Is(err, proof.ErrDisowned):
		return hint.Next(fmt.Errorf("NOT proven: %w", err), disownedAdvice)
	case errors.Is(doubt, errUnasked):
		if doubt = unconfirmed(cmd, known.ledger, block); doubt == nil {
			return nil
		}
	}
	return hint.Next(fmt.Errorf("%w, and the ledger has not confirmed it: %w", doubt, err),
		"run this with its admin key while it is up, or %s", hint.Of(doubt))
}

func trustsRetired(cmd *cobra.Command) bool {
	given, _ := cmd.Flags().GetBool(trustRetired) // the flag is of that type
	return given
}

func notProven(err error) error {
	return hint.Next(fmt.Errorf("NOT proven: %w", err),
		"do not act on it; check that the network file is this network's, and export the proof again")
}
