package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
)

// memberFlags are shared by `member init` and `member join`.
type memberFlags struct {
	planFlags
	noBucket bool
}

func (f *memberFlags) register(cmd *cobra.Command) {
	f.planFlags.register(cmd, 2)
	cmd.Flags().BoolVar(&f.noBucket, "no-bucket", false,
		"make a CometBFT ledger on --hosts with no bucket for its --archive, though a lost site then loses saved calls")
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

// checkBucket has a replicated ledger on real hosts name a bucket, or decline one. On loopback it is only a trial.
func (f *memberFlags) checkBucket(ledger *netfile.Ledger) error {
	bucket, err := ledger.ArchiveURL()
	switch {
	case err != nil:
		return err
	case bucket != nil && f.noBucket:
		return errors.New("--archive names a bucket, and --no-bucket declines one")
	case bucket == nil && !f.noBucket && ledger.Engine == netfile.Comet && len(f.plan.Hosts) > 0:
		return errors.New("a member needs a bucket, so that its saved calls outlive its machines: give " +
			"--archive https://HOST/BUCKET/PREFIX, or decline with --no-bucket")
	}
	return nil
}
