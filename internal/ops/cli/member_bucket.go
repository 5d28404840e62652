package cli

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
)

// memberFlags are shared by `member init` and `member join`.
type memberFlags struct{ planFlags }

func (f *memberFlags) register(cmd *cobra.Command) {
	f.planFlags.register(cmd, 2)
	cmd.Flags().Bool("no-bucket", false, "has no effect, so that checkBucket can say what is needed instead")
	cmd.Flags().Lookup("no-bucket").Hidden = true
	cmd.Flags().StringSliceVar(&f.ledger.Outer, "outer", nil,
		"the `HOST:PORT,...` at which other members reach each node, if not on --hosts")
	cmd.Flags().BoolVar(&f.ledger.Fronted, "front", false,
		"fronts have the --outer addresses, and the nodes dial out to them")
}

// checkOuter refuses outer addresses that are not well written, or that have no inner ones to go with.
func (f *memberFlags) checkOuter() error {
	if f.ledger.Outer != nil && len(f.plan.Hosts) == 0 {
		return errors.New("--outer needs --hosts, where your own machines reach the nodes")
	}
	if f.ledger.Fronted && f.ledger.Outer == nil {
		return errors.New("--front needs --outer, with a HOST:PORT of a front for each node")
	}
	for _, address := range f.ledger.Outer {
		if err := netfile.CheckAddress(address); err != nil {
			return fmt.Errorf("--outer: %w", err)
		}
	}
	return nil
}

// checkBucket refuses a replicated ledger off loopback that would not be fenced through a bucket.
func (f *planFlags) checkBucket(ledger *netfile.Ledger) error {
	if _, err := ledger.ArchiveURL(); err != nil {
		return err
	}
	if ledger.Engine != netfile.Comet || f.isOnLoopback() || ledger.HasBucket() && ledger.OffSite {
		return nil
	}
	return errors.New("a CometBFT ledger off loopback needs off-site blocks in a bucket, so that its saved calls " +
		"outlive its machines: give --archive https://HOST/BUCKET/PREFIX, and no --off-site=false")
}

func (f *planFlags) isOnLoopback() bool {
	hosts := slices.Clone(f.plan.Hosts)
	for _, address := range f.ledger.Outer {
		host, _, _ := net.SplitHostPort(address) // checkOuter has read it.
		hosts = append(hosts, host)
	}
	return len(slices.DeleteFunc(hosts, netfile.IsLoopback)) == 0
}
