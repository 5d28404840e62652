package process

import (
	"cmp"
	"fmt"
	"os"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
)

// CheckGenesis refuses a network file by which no new node could join a ledger. One that was fetched from another
// ledger has this one's validators of that day, and so another genesis.
func CheckGenesis(layout netfile.Layout, l *netfile.Ledger) error {
	record := netfile.Kept(layout.File, l.Name)
	if record == nil || len(l.Validators) == 0 {
		return nil
	}
	if part, err := netfile.PartOf(record); err == nil && len(part.Ledgers) > 0 &&
		!part.Ledgers[0].GenesisRoot().Equal(l.GenesisRoot()) {
		return hint.Next(
			fmt.Errorf("%s lacks the first validators of %s, so no node could join by it", layout.File, l.Name),
			"run `ferry member fetch` in a new directory, with the address of a node of %s itself", l.Name)
	}
	return nil
}

// checkBeginning is CheckGenesis for a node that has no data. One that has compares the genesis with its own.
func checkBeginning(p *process) error {
	if files, _ := os.ReadDir(p.Layout.NodeData(p.Name)); len(files) > 0 {
		return nil
	}
	return CheckGenesis(p.Layout, cmp.Or(p.Network.Written().Ledger(p.Ledger.Name), p.Ledger))
}
