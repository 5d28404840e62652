package admin

import (
	"context"
	"errors"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

var errFound = errors.New("the block has come")

// KeyAfter waits for the final block that adopts an encryption key, after one that has retired the last (R19).
func (a *Admin) KeyAfter(ctx context.Context, retired uint64) (key string, height uint64, err error) {
	request := &ledgerv1.FollowRequest{
		From:     retired + 1,
		Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_NOTICES, ledgerv1.Section_SECTION_PROOF},
	}
	err = a.Follow(ctx, request, func(response *ledgerv1.FollowResponse) error {
		for notice, err := range event.Notices(response.GetBlock().GetNotices()) {
			if err != nil {
				return err
			}
			if notice.Kind == event.KeyReplaced {
				key, height = statedKey(response.GetBlock()), response.GetBlock().GetHeight()
				return errFound
			}
		}
		return nil
	})
	if errors.Is(err, errFound) {
		err = nil
	}
	return key, height, err
}

// statedKey is the key that a block adopted. The notice names it too, but in a sentence that nothing proves.
func statedKey(block *ledgerv1.Block) string {
	for _, statement := range block.GetStatements() {
		if claim, err := route.DecodeClaim(route.KeyTopic, statement); err == nil {
			return route.ReadKey(new(codec.NewReader(claim.Value))).Public.String()
		}
	}
	return ""
}
