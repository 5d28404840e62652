package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
)

// validators are those of one ledger, as `verify` has been told of them.
type validators struct {
	network *netfile.Network
	ledger  *netfile.Ledger
	// roots are the network file's, oldest first, or else the one that the user has named with flag.
	roots []route.TrustRoot
	// reseated are those of them that the file marks so.
	reseated []route.TrustRoot
	flag     string
	named    bool
	// views are found when the ledger is first asked.
	views directory.Views
}

// validatorsOf reads the flags "validators" and "root", with a prefix.
func validatorsOf(cmd *cobra.Command, prefix string, network *netfile.Network, l *netfile.Ledger) (*validators, error) {
	flags, keysFlag, rootFlag := cmd.Flags(), prefix+"validators", prefix+"root"
	known := &validators{network: network, ledger: l, flag: keysFlag}
	if l.Traits().Attached {
		known.flag = rootFlag
	}
	if known.named = flags.Changed(keysFlag) || flags.Changed(rootFlag); known.named {
		keys, _ := flags.GetStringSlice(keysFlag) // the flags are of these types
		data, _ := flags.GetBytesBase64(rootFlag)
		root, err := trustRootOf(network, l, keys, data)
		known.roots = append(known.roots, root)
		return known, err
	}
	if len(l.Validators) == 0 && !l.Traits().Attached {
		return nil, hint.Next(fmt.Errorf("the network file lacks the validators of %s, which joined later", l.Name),
			"give --%s, or use your admin's copy of the file", keysFlag)
	}
	known.roots = append(known.roots, l.GenesisRoot())
	for _, rotation := range l.Rotations {
		known.roots = append(known.roots, network.TrustRoot(l, rotation.Validators))
		if rotation.Reseated {
			known.reseated = append(known.reseated, known.roots[len(known.roots)-1])
		}
	}
	return known, nil
}

func (v *validators) trusting(root route.TrustRoot) proof.Trust {
	return proof.Trust{Network: v.network.Name, Ledger: v.ledger.Name, Root: root}
}

// standing is whether a set of validators is in office.
type standing int

const (
	unheardOf standing = iota
	inOffice
	retired
	// forgotten is any set, once this machine's anchor has expired.
	forgotten
)

// doubt returns nil if the signatures of a root are enough by themselves.
func (a *app) doubt(cmd *cobra.Command, known *validators, signer route.TrustRoot) error {
	if trustsRetired(cmd) {
		return nil
	}
	switch name := known.ledger.Name; a.standingOf(cmd.Context(), known, signer) {
	case inOffice:
		return nil
	case retired:
		return hint.Next(fmt.Errorf("NOT proven: it rests on validators of %s who have retired or may have unbonded",
			name), retiredAdvice)
	case forgotten:
		return hint.Next(fmt.Errorf("NOT proven: for ledger %s, %w", name, light.ErrExpired),
			"renew it with `ferry trust %s`, give the present ones as --%s, or %s", name, known.flag, retiredAdvice)
	default:
		return hint.Next(fmt.Errorf("NOT proven: nothing here shows that the validators of %s who signed it are still "+
			"in office", name),
			"ask its member for the present ones and give them as --%s, or %s", known.flag, retiredAdvice)
	}
}

func (a *app) standingOf(ctx context.Context, known *validators, signer route.TrustRoot) standing {
	verifiers, nowMs := a.verifiers(), time.Now().UnixMilli()
	latest := known.roots[len(known.roots)-1]
	_, staked := verifiers.ExpiresMs(latest)
	switch {
	case verifiers.CheckExpiry(latest, nowMs) != nil || verifiers.CheckExpiry(signer, nowMs) != nil:
		return retired
	case staked || known.named && signer.Equal(latest):
		return inOffice // Until a root expires, its validators' stake answers for what they sign (R22).
	case !signer.Equal(latest) && slices.ContainsFunc(known.roots, signer.Equal):
		return retired
	}
	// No file and no other ledger can tell that there has been no rotation since it last heard.
	roots, err := a.viewsOf(ctx, known).InOffice(ctx, known.network)
	switch {
	case errors.Is(err, light.ErrExpired):
		return forgotten
	case slices.ContainsFunc(roots, func(root route.TrustRoot) bool { return !root.Equal(signer) }):
		return retired
	case err != nil:
		return unheardOf
	}
	return inOffice
}

func (a *app) viewsOf(ctx context.Context, known *validators) directory.Views {
	if known.views == nil {
		known.views = a.views(ctx, known.network, known.ledger)
	}
	return known.views
}
