package record

import (
	"context"
	"fmt"
	"math"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/registry"
)

// mendedRules are the first without the faults of rules 5, which the record of an earlier release may show.
const mendedRules = 6

// readRules comes before the last blocks are read, one of which may raise the rules.
func readRules(ctx context.Context, ledger *Ledger, source Source) error {
	response, err := source.Registry(ctx, &ledgerv1.RegistryRequest{OwnOnly: true})
	if err != nil {
		return err
	}
	registered, err := registry.Decode(response.GetRegistry())
	if err == nil && registered.InForce().Rules < mendedRules {
		ledger.LastUnmended = math.MaxUint32
	}
	return err
}

// noteUpgrade takes the notice of a block that is the first under some versions. A ledger may pass over mendedRules.
func (l *Ledger) noteUpgrade(height uint32, versions string) {
	var rules uint32
	_, _ = fmt.Sscanf(versions, "rules %d", &rules) // An upgrade of contracts alone names no rules.
	if first := l.LastUnmended == 0 || l.LastUnmended == math.MaxUint32; first && rules >= mendedRules {
		l.LastUnmended = height - 1
	}
}

// FoundedUnder gives a collected ledger its rules at genesis, since no notice says which rules an upgrade has left.
func (l *Ledger) FoundedUnder(rules uint32) {
	if rules >= mendedRules {
		l.LastUnmended = 0
	}
}
