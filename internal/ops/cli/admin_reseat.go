package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/process"
)

func (a *app) reseatCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reseat LEDGER FILE",
		Short: "Order new validators for a ledger that has lost too many keys to rotate",
		Long: `With --validators, write and sign an order that hands a halted CometBFT ledger to those keys. Without it,
add this admin's signature to the order in FILE. Either way the network file gets the new validators.

"ferry restore --order FILE" carries it out. No peer follows until its own admin runs "ferry admin peer trust".`,
		Args: Arguments(2, 2),
	}
	texts := cmd.Flags().StringSlice("validators", nil, "the public `keys` of the whole new set")
	return a.changeCommand(cmd, func(_ context.Context, s *session, args []string) error {
		l, err := findLedger(s.network, args[0])
		if err != nil {
			return err
		} else if !l.Traits().Consensus {
			return hint.Next(fmt.Errorf("ledger %s does not run on CometBFT", l.Name), "use `ferry admin rotate`")
		}
		order := new(process.Reseating)
		if cmd.Flags().Changed("validators") {
			order, err = s.newReseating(l, *texts, args[1])
		} else {
			err = readJSON(args[1], order)
		}
		if err != nil {
			return err
		} else if order.Ledger != l.Name || order.Network != s.network.Name {
			return fmt.Errorf("%s is no order for %s", args[1], l.Name)
		}
		root := s.network.TrustRoot(l, order.Validators)
		if err := s.verifiers().CheckRoot(root); err != nil {
			return usageError{err}
		}
		for key := range order.Signatures {
			if !order.SignedBy(key) {
				return hint.Next(fmt.Errorf("%s is not what key %s signed", args[1], key),
					"nothing was signed: get the order as it was written, or write a new one")
			}
		}
		isLast := s.network.TrustRoot(l, l.LatestValidators()).Equal(root)
		if !isLast && slices.ContainsFunc(l.Roots(), root.Equal) {
			return hint.Next(process.ErrFormerSet, "run `ferry member key NODE` on one of their machines, and order "+
				"that key in place of its old one")
		}
		sign := func(client *admin.Admin) error { return order.SignWith(client.Key()) }
		if err := s.asAdmin(l.Name, sign); err != nil {
			return err
		}
		if err := writeJSON(args[1], order); err != nil {
			return err
		}
		s.result.Details["order"], s.result.Details["signatures"] = args[1], len(order.Signatures)
		s.result.Details["validators"], s.result.Details["fingerprint"] = order.Validators, light.Fingerprint(root)
		s.result.Next = fmt.Sprintf("once enough admins have signed, give the order and its writer's network file "+
			"to the machine with the latest data, and there run `ferry restore %s DIR --order FILE`", l.Name)
		return s.noteReseating(l, order, isLast)
	})
}

// noteReseating ends the network file with an order's validators, and lists those that it replaces before them. A node
// or gateway takes the file's last set only if the file also has the one that it knows.
func (s *session) noteReseating(l *netfile.Ledger, order *process.Reseating, isLast bool) error {
	written := s.draft.Ledger(l.Name)
	anchor, _ := light.OriginOf(s.network.Name, l).KeptIn(s.layout()).Anchor() // The writer's has been read.
	if order.Replaces(anchor.Root) && !slices.ContainsFunc(l.Roots(), anchor.Root.Equal) {
		written.Rotations = append(written.Rotations,
			netfile.Rotation{Edition: s.draft.NextEdition(), Validators: directory.KeysOf(anchor.Root)})
	} else if isLast {
		return nil
	}
	written.Rotations = append(written.Rotations,
		netfile.Rotation{Edition: s.draft.NextEdition(), Validators: order.Validators, Reseated: true})
	return s.save()
}

// mayBeInOffice gives the fingerprint of the latest set that this machine knows. The network file gets an order's set
// before anything has carried that out, so until it has been seen in office the one before may be there still.
func mayBeInOffice(origin light.Origin, l *netfile.Ledger) (fingerprints []string, _ error) {
	for listed := len(l.Rotations); ; listed-- {
		origin.Roots = origin.Roots[:listed+1]
		anchor, err := origin.Anchor()
		fingerprints = append(fingerprints, light.Fingerprint(anchor.Root))
		if err != nil || listed == 0 || !l.Rotations[listed-1].Reseated {
			return slices.Compact(fingerprints), err
		}
	}
}

func (s *session) newReseating(l *netfile.Ledger, validators []string, path string) (*process.Reseating, error) {
	if netfile.Has(path) {
		return nil, hint.Next(fmt.Errorf("%s exists", path), "leave out --validators to sign it, or name another file")
	}
	keys, err := parseKeys(validators)
	if err != nil {
		return nil, err
	}
	from, err := mayBeInOffice(light.OriginOf(s.network.Name, l).KeptIn(s.layout()), l)
	order := &process.Reseating{
		Network: s.network.Name, Ledger: l.Name, GenesisMs: l.GenesisUnixMS, Validators: keys,
		From: strings.Join(from, ","),
	}
	return order, err
}
