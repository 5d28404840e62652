package netfile_test

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/member"
)

func generateMember(t *testing.T, name string) (netfile.Layout, *netfile.Network) {
	t.Helper()
	layout := netfile.In(t.TempDir())
	plan := netfile.Plan{
		Name: "test", Member: name, Relays: 1, RelayPrefix: name + ".relay",
		Ledgers: []netfile.LedgerPlan{{Ledger: netfile.Ledger{Name: name}}},
	}
	network, err := netfile.Generate(layout, plan)
	if err != nil {
		t.Fatal(err)
	}
	return layout, network
}

// R20.
func TestRecordChangesOnlyItsMembersMachines(t *testing.T) {
	_, network := generateMember(t, "port")
	_, bank := generateMember(t, "bank")
	if err := network.Add(bank, 0); err != nil {
		t.Fatal(err)
	}
	publish := func(number uint64, edit func(*netfile.Network)) *member.Record {
		part := network.Part("bank")
		edit(part)
		record := part.Describe("bank")
		record.Number, record.Key = number, network.Member("bank").Key
		return record
	}
	moved := network.With(publish(2, func(part *netfile.Network) {
		l := &part.Ledgers[0]
		l.Nodes[0].Address, l.Validators, l.Terms.PairCalls = "new.example:1",
			[]identity.PublicKey{identity.Public(identity.NewKey())}, 1
	}))
	if l := moved.Ledger("bank"); l.Nodes[0].Address != "new.example:1" ||
		!reflect.DeepEqual(l.Validators, bank.Ledgers[0].Validators) || l.Terms != bank.Ledgers[0].Terms {
		t.Errorf("the record gave %+v", l)
	}
	if !reflect.DeepEqual(moved.Genesis(moved.Ledger("port")), network.Genesis(network.Ledger("port"))) {
		t.Error("the record changed a genesis")
	}
	for what, record := range map[string]*member.Record{
		"is older": publish(1, func(*netfile.Network) {}),
		"names another's node": publish(3, func(part *netfile.Network) {
			part.Ledgers[0].Nodes[0].Name = "port.node0"
		}),
		"names another's relay": publish(3, func(part *netfile.Network) { part.Relays[0].Name = "port.relay-9" }),
		"has another's ledger": publish(3, func(part *netfile.Network) {
			part.Ledgers = network.Part("port").Ledgers
		}),
		"has no node": publish(3, func(part *netfile.Network) { part.Ledgers[0].Nodes = nil }),
	} {
		if got := moved.With(record); !reflect.DeepEqual(got.Ledgers, moved.Ledgers) ||
			!reflect.DeepEqual(got.Relays, moved.Relays) {
			t.Errorf("a record that %s changed the network", what)
		}
	}
	_, stranger := generateMember(t, "customs")
	if l := network.With(stranger.Record("customs")).Ledger("customs"); l == nil || len(l.Validators) > 0 {
		t.Errorf("a newcomer's record gave %+v", l)
	}
}

func TestIntakeRateFollowsAnEditedCapacity(t *testing.T) {
	layout, before := generateMember(t, "port")
	text, err := os.ReadFile(layout.File)
	if err == nil {
		err = os.WriteFile(layout.File,
			[]byte(strings.Replace(string(text), "block_steps = 20000", "block_steps = 60000", 1)), 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	after, err := netfile.Load(layout.File)
	if err != nil {
		t.Fatal(err)
	}
	if got, was := after.Ledgers[0].Terms.IntakeMessages, before.Ledgers[0].Terms.IntakeMessages; got != 3*was {
		t.Errorf("with three times the steps, the intake rate went from %d to %d", was, got)
	}
}
