package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/route"
)

// trusted is the result of `trust`.
type trusted struct {
	Ledger      string    `json:"ledger"`
	Fingerprint string    `json:"fingerprint"`
	Until       time.Time `json:"until"`
}

func (a *app) trustCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "trust LEDGER",
		Short:   "Show the fingerprint of a ledger's validators, or have this machine trust those with one",
		GroupID: GroupInspect, Args: Arguments(1, 1),
	}
	fingerprint := cmd.Flags().String("fingerprint", "",
		"trust the validators with this `fingerprint`, as a machine that is in touch with them prints it")
	texts := cmd.Flags().StringSlice("validators", nil,
		"the public `keys` that have the --fingerprint, if no node can name them")
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		l, err := findLedger(network, args[0])
		if err != nil {
			return err
		}
		if !l.Traits().Consensus {
			return hint.Next(fmt.Errorf("ledger %s does not run on CometBFT, so it has no anchor", l.Name),
				"see whether it runs with `ferry doctor%s`", a.pathFlags())
		}
		asked := directory.Of(network, l).KeptIn(a.layout())
		var root route.TrustRoot
		var given []route.TrustRoot
		if cmd.Flags().Changed("validators") {
			keys, err := parseKeys(*texts)
			if err != nil {
				return err
			} else if !cmd.Flags().Changed("fingerprint") {
				return usageError{errors.New("--validators needs their --fingerprint")}
			}
			given = append(given, network.TrustRoot(l, keys))
		}
		if cmd.Flags().Changed("fingerprint") {
			root, err = trustByFingerprint(cmd.Context(), asked, *fingerprint, given)
		} else {
			root, err = rootInOffice(cmd.Context(), network, a.views(cmd.Context(), network, l))
		}
		if err != nil {
			return err
		}
		result := trusted{l.Name, light.Fingerprint(root), time.Now().Add(light.TrustingPeriod).UTC()}
		return Print(cmd, result, func(w io.Writer) {
			fmt.Fprintf(w, "fingerprint\t%s\ntrusted until\t%s, or longer if this machine stays in touch\n",
				result.Fingerprint, result.Until.Format(time.DateOnly))
		})
	})
	return cmd
}

func rootInOffice(ctx context.Context, network *netfile.Network, views directory.Views) (route.TrustRoot, error) {
	asked := views[0]
	name := asked.Origin.Ledger
	roots, err := views.InOffice(ctx, network)
	if len(roots) > 1 {
		err = errors.New("this machine and your ledger trust different sets, and both answer")
	} else if err == nil {
		return roots[0], nil
	}
	advice := "run this on a machine that is in touch with them, and give its answer here as --fingerprint"
	if anchor, unreadable := asked.Origin.Anchor(); unreadable != nil {
		advice += ". If you know that the network file has the present ones, that is " + light.Fingerprint(anchor.Root)
	} else if anchor.Expired() {
		advice += ". If you know that they have not changed, that is " + light.Fingerprint(anchor.Root)
	}
	if len(views) > 1 {
		advice += ". If it is your ledger that has missed a reseat, run `ferry admin peer trust`"
	}
	return route.TrustRoot{}, hint.Next(
		errors.Join(fmt.Errorf("nothing here shows who the validators of %s are", name), err), "%s", advice)
}

// trustByFingerprint takes the keys from anywhere, since the fingerprint proves them.
func trustByFingerprint(
	ctx context.Context, asked directory.Ledger, fingerprint string, given []route.TrustRoot,
) (route.TrustRoot, error) {
	anchor, _ := asked.Origin.Anchor() // One that cannot be read is replaced.
	matches := func(root route.TrustRoot) bool { return light.Fingerprint(root) == fingerprint }
	roots := append(slices.Concat(given, asked.Origin.Roots), anchor.Root)
	if !slices.ContainsFunc(roots, matches) {
		roots = directory.RootsNamed(ctx, asked.Nodes)
	}
	at := slices.IndexFunc(roots, matches)
	if at < 0 {
		return route.TrustRoot{}, hint.Next(
			fmt.Errorf("no known validators of %s have that fingerprint", asked.Origin.Ledger),
			"nothing has changed: check the fingerprint, and that the network file lists a node that runs, or "+
				"give the whole set as --validators")
	}
	return roots[at], asked.Origin.Trust(roots[at])
}
