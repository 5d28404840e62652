package bench

import (
	"context"
	"time"

	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/internal/transport/ledger"
)

// collectPatience bounds the reading of the ledgers, so that one that hangs fails the run.
const collectPatience = 10 * time.Minute

// collect reads the ledgers whose load this machine made, in step with the other machines.
func (p *part) collect(ctx context.Context) ([]*record.Ledger, error) {
	ctx, cancel := context.WithTimeout(ctx, collectPatience)
	defer cancel()
	sources := map[string]record.Source{}
	for _, driver := range p.drivers {
		admin, err := p.injector.Sound(driver.Ledger)
		if err != nil {
			return nil, err
		}
		sources[admin.Name()] = admin
	}
	collector := p.record.NewCollector(sources)
	for _, phase := range collector.Phases() {
		if _, err := p.team.meet(time.Now); err != nil {
			return nil, err
		}
		if err := patiently(ctx, phase); err != nil {
			return nil, err
		}
	}
	return collector.Ledgers, nil
}

// patiently tries a read again, since a ledger that was dead until now may still be finding its feet.
func patiently(ctx context.Context, read func(context.Context) error) error {
	for deadline := time.Now().Add(startPatience / 6); ; {
		err := read(ctx)
		if err == nil || ledger.Refusal(err) || time.Now().After(deadline) ||
			sleepUntil(ctx, time.Now().Add(time.Second)) != nil {
			return err
		}
	}
}
