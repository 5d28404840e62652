package cli

import (
	"context"
	"fmt"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/member"
)

// enterDepartures comes before a ledger opens its routes to some peers again. It may have missed that one has left
// meanwhile, and calls to that one would never end. So this asks every ledger, and enters such a record first.
func (s *session) enterDepartures(ctx context.Context, ledger string, peers ...netfile.Ledger) error {
	if s.network.Ledger(ledger) == nil {
		return nil
	}
	if err := s.catchUp(ctx, ledger); err != nil {
		return err
	}
	heard := directory.Latest(ctx, s.network)
	for _, peer := range peers {
		record := heard.Record(peer.Name)
		if peer.Name == ledger || record == nil || record.Standing == member.Active {
			continue
		}
		change := fmt.Sprintf("note that %s is %v", peer.Name, record.Standing)
		if err := s.on(ledger, change, func(client *admin.Admin) (uint64, error) {
			current, err := client.Latest(ctx)
			switch {
			case err != nil || current.Peer(peer.Name) == nil:
				return 0, err
			case current.Member(peer.Name) != nil:
				return client.Approve(ctx, record)
			case len(peers) > 1 && current.Suspended(peer.Name):
				return 0, nil
			}
			return 0, hint.Next(fmt.Errorf("%s is %v, and %s has dropped the record that says so", peer.Name,
				record.Standing, ledger), "keep it suspended, or approve its record first with `ferry member approve`")
		}); err != nil {
			return err
		}
	}
	return nil
}
