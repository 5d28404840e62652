package directory_test

import (
	"testing"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/wire/member"
)

func TestG1AProcessTakesNoLaterRecordThatLacksItsConsents(t *testing.T) {
	key, admin := identity.NewKey(), identity.NewKey()
	held := (&member.Record{Network: "test", Name: "bank", Number: 1}).
		Naming(member.Succession{{Number: 1, Need: 1, Keys: [][32]byte{identity.Public(admin)}}})
	held.Sign(key)
	stolen := held.Draft()
	stolen.Number++
	consent, _ := member.ConsentTo(stolen.Statement(), admin) // Such a key never fails.
	approved := stolen.WithConsents([]member.Consent{*consent})
	for record, taken := range map[*member.Record]int{stolen: 0, approved: 1} {
		record.Sign(key)
		answers, err := directory.Exchange(t.Context(), named(serve(t, record)), nil, new(memberv1.ExchangeRequest))
		if later := answers.Later((&netfile.Network{Name: "test"}).With(held)); err != nil || len(later) != taken {
			t.Errorf("it takes %d records, and should take %d: %v", len(later), taken, err)
		}
	}
}
