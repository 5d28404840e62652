package directory

import (
	"context"
	"crypto"
	"errors"
	"fmt"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

// Archive has a ledger's `archive`, `archive_versioned` and `off_site`.
type Archive struct {
	Place     string `json:"archive"`
	Versioned bool   `json:"archive_versioned"`
	OffSite   bool   `json:"off_site"`
}

// AskArchive returns the archive that over a third of a ledger's seats run with. Unless the key is that of one of
// its nodes, they give netfile.WithheldArchive for any that they have.
func AskArchive(ctx context.Context, l Ledger, key crypto.Signer) (Archive, error) {
	answers, err := Exchange(ctx, l, key, &memberv1.ExchangeRequest{Roots: true})
	votes := map[Archive]int{}
	var agreed []Archive
	for _, answer := range answers.seated {
		told := answer.GetArchive()
		said := Archive{told.GetPlace(), told.GetVersioned(), told.GetOffSite()}
		// Nodes of the release before tell anyone, and must not seem to disagree with those that have been upgraded.
		if identity.IsNone(key) && said.Place != "" {
			said = Archive{Place: netfile.WithheldArchive}
		}
		if votes[said]++; votes[said] == answers.set.Enough() {
			agreed = append(agreed, said)
		}
	}
	if len(agreed) != 1 {
		return Archive{}, errors.Join(
			fmt.Errorf("no one archive is named by %d of the ledger's nodes", answers.set.Enough()), err)
	}
	return agreed[0], nil
}
