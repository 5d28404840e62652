package generation

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

var vouched = Generation{Number: 2, Height: 40, Commitment: route.Hash{0, 7}, VouchedMs: 1_800_000_000_000}

func TestOnlyAWholeNameIsRead(t *testing.T) {
	name := vouched.String()
	for _, g := range []Generation{
		vouched, {Number: 1, Lossy: true}, {Number: 2, LostBeforeMs: 7}, {Number: 3, LostBeforeMs: 7, Lossy: true},
	} {
		if got, err := Parse(g.String()); got != g || err != nil {
			t.Errorf("%s gives %s, %v", g, got, err)
		}
	}
	shortHash := strings.Replace(name, "0007", "07", 1)
	for _, bad := range []string{"", "2", name[:30], name + "x", "0" + name[1:], shortHash} {
		if got, err := Parse(bad); err == nil {
			t.Errorf("%q gives %s", bad, got)
		}
	}
}

func TestOnlyARecoveryChangesTheSettings(t *testing.T) {
	shared, again := [32]byte{1}, vouched
	again.VouchedMs++
	if (Generation{}).Settings(shared) != shared {
		t.Error("a node that was never recovered would not meet one of the last release")
	}
	if vouched.Settings(shared) == shared || vouched.Settings(shared) == again.Settings(shared) {
		t.Error("two generations have the same settings")
	}
}

func TestAGenerationOutlastsALossOfPower(t *testing.T) {
	disk := vfs.NewCrashableMem()
	if err := Write(disk, "/data", vouched); err != nil {
		t.Fatal(err)
	}
	if got, err := Read(disk.CrashClone(vfs.CrashCloneCfg{}), "/data"); got != vouched || err != nil {
		t.Errorf("%s, %v", got, err)
	}
}

func TestANodeFollowsOnlyALaterGenerationOfOverAThirdOfTheSeats(t *testing.T) {
	var keys []ed25519.PrivateKey
	var public []ed25519.PublicKey
	for i := range 5 {
		keys = append(keys, identity.NewKey())
		public = append(public, keys[i].Public().(ed25519.PublicKey))
	}
	const retired = 4
	in := func(g Generation, held ...int) Stranger {
		key := identity.Public(identity.NewKey())
		s := Stranger{Node: light.Node{Name: fmt.Sprint(key), Key: key}, Generation: g}
		for _, i := range held {
			s.Proofs = append(s.Proofs, identity.ProvePossession(keys[i], key))
		}
		return s
	}
	// A false history may have been recovered more often than the true one, and be longer.
	later := Generation{Number: 1, Height: 30, VouchedMs: vouched.VouchedMs + 1}
	earlier := Generation{Number: 9, Height: 99}
	restored := vouched
	restored.Number++
	for name, test := range map[string]struct {
		strangers []Stranger
		want      Generation
	}{
		"two seats after a vouch":   {[]Stranger{in(later, 0), in(later, 1)}, later},
		"two seats after a restore": {[]Stranger{in(restored, 0), in(restored, 1)}, restored},
		"one node with two keys":    {strangers: []Stranger{in(later, 0, 1)}},
		"two nodes with one key":    {strangers: []Stranger{in(later, 0), in(later, 0)}},
		"one seat and two spares":   {strangers: []Stranger{in(later, 0), in(later), in(later, retired)}},
		"two generations":           {strangers: []Stranger{in(later, 0), in(restored, 1)}},
		"an earlier generation":     {strangers: []Stranger{in(earlier, 0), in(earlier, 1), in(earlier, 2)}},
	} {
		if got := vouched.Successor(test.strangers, light.SetOf(quorum.Root(public[:retired]))); got != test.want {
			t.Errorf("%s: it takes generation %s", name, got)
		}
	}
}
