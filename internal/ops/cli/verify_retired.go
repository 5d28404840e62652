package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/proof"
)

const (
	trustRetired  = "trust-retired"
	retiredAdvice = "give --" + trustRetired + " if nobody can have misused those keys"
	// confirmWait allows for a block that must come from the archive.
	confirmWait = 30 * time.Second
)

// believe checks a proof from one of a ledger's sets of validators. Those who have left can sign a false proof that
// looks like any true one of their time, so confirm then asks the ledger itself. See journal/caveats.md.
func (a *app) believe(
	cmd *cobra.Command, network *netfile.Network, l *netfile.Ledger, sets [][]identity.PublicKey,
	check func(proof.Trust) error, confirm func(context.Context, proof.Ledger) error,
) error {
	latest, first := trustIn(network, l, sets[len(sets)-1]), trustIn(network, l, sets[0])
	byLatest := check(latest) == nil
	if err := check(first); err != nil {
		return cmp.Or(tooOld(a.firstOf(network, l.Name), first, "validators", check), notProven(err))
	}
	if a.mayTrust(cmd, latest, byLatest) {
		return nil
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), confirmWait)
	defer cancel()
	client, err := admin.Dial(network, a.layout(), l)
	if err == nil {
		defer client.Close()
		err = confirm(ctx, client)
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, proof.ErrDisowned):
		return hint.Next(fmt.Errorf("NOT proven: %w", err), "do not act on it: it is forged, or of a lost history")
	}
	return hint.Next(fmt.Errorf("%w, and the ledger has not confirmed it: %w", retiredError(l.Name), err),
		"run this with its admin key while it is up, or %s", retiredAdvice)
}

// mayTrust reports whether a trust root's signatures are enough by themselves.
func (a *app) mayTrust(cmd *cobra.Command, trusted proof.Trust, latest bool) bool {
	inOffice := latest && a.verifiers().CheckExpiry(trusted.Root, time.Now().UnixMilli()) == nil
	anySet, _ := cmd.Flags().GetBool(trustRetired) // the flag is of that type
	return inOffice || anySet
}

func retiredError(ledger string) error {
	return fmt.Errorf("NOT proven: it rests on validators of %s who have retired or may have unbonded", ledger)
}

func trustIn(network *netfile.Network, l *netfile.Ledger, validators []identity.PublicKey) proof.Trust {
	return proof.Trust{Network: network.Name, Ledger: l.Name, Root: network.TrustRoot(l, validators)}
}
