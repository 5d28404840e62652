package netfile_test

import (
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/member"
)

func costlyDescriptions(size int) map[string]string {
	var keys, tables strings.Builder
	for i := range min(size, 6000) {
		fmt.Fprintf(&keys, "k%x=1,", i)
		fmt.Fprintf(&tables, "[t%x]\n", i)
	}
	list := "[" + strings.Repeat("{},", min(size, 20000)) + "]"
	return map[string]string{
		"a dotted key":   strings.Repeat("k.", size) + "k=1",
		"nested lists":   "k=" + strings.Repeat("[", size) + strings.Repeat("]", size),
		"a long table":   "[" + strings.Repeat("k", 9000) + "]\nk={" + keys.String() + "}",
		"unknown tables": tables.String(),
		"members":        "name='test'\nmembers=" + list,
		"ledgers":        "name='test'\nledgers=" + list,
		"nodes":          "name='test'\n[[ledgers]]\nname='bank'\nnodes=" + list,
	}
}

func recordOf(description []byte) *member.Record {
	return &member.Record{Network: "test", Name: "bank", Number: 1, Description: description}
}

// mostAllocated is what reading one record may allocate in all.
const mostAllocated = 32 << 20

func TestR20NoDescriptionIsCostlyToRefuse(t *testing.T) {
	for _, size := range []int{2000, 30000} {
		for name, description := range costlyDescriptions(size) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := netfile.PartOf(recordOf([]byte(description)))
			runtime.ReadMemStats(&after)
			allocated := after.TotalAlloc - before.TotalAlloc
			if err == nil || len(err.Error()) > 1000 || allocated > mostAllocated {
				t.Errorf("%s of size %d took %d bytes, and gave %.1000v", name, size, allocated, err)
			}
		}
	}
}

func TestR20ADescriptionHasFewDifferentKeys(t *testing.T) {
	_, err := netfile.PartOf(recordOf([]byte(costlyDescriptions(513)["unknown tables"])))
	if err == nil || !strings.Contains(err.Error(), "512 different keys") {
		t.Errorf("got %v", err)
	}
}

func TestR20TheLargestSoundRecordIsRead(t *testing.T) {
	_, network := generateMember(t, "b")
	part := network.Part("b")
	for l := &part.Ledgers[0]; len(part.Describe("b").Encode()) < limit.RecordBytes-200; {
		number := len(l.Gateways) + 1
		l.Gateways = append(l.Gateways, netfile.Gateway{
			Name: fmt.Sprint("b.", number), Address: fmt.Sprint("h:", number), Key: identity.Public(identity.NewKey()),
		})
	}
	if read, err := netfile.PartOf(part.Describe("b")); err != nil || !reflect.DeepEqual(read, part) {
		t.Errorf("a record with %d gateways is not read as it was written: %v", len(part.Ledgers[0].Gateways), err)
	}
}

// FuzzDescription wants a description that is taken to name only its member's processes.
func FuzzDescription(f *testing.F) {
	for _, engine := range []string{netfile.Sim, netfile.Comet} {
		network, err := netfile.Generate(netfile.In(f.TempDir()), netfile.Plan{
			Name: "test", Member: "bank", Relays: 1, RelayPrefix: "bank.relay",
			Ledgers: []netfile.LedgerPlan{{Ledger: netfile.Ledger{Name: "bank", Engine: engine}}},
		})
		if err != nil {
			f.Fatal(err)
		}
		f.Add(network.Record("bank").Description)
	}
	for _, description := range costlyDescriptions(20) {
		f.Add([]byte(description))
	}
	f.Fuzz(func(t *testing.T, description []byte) {
		part, err := netfile.PartOf(recordOf(description))
		if err != nil {
			return
		}
		for _, p := range part.Processes() {
			if !member.Owns("bank", p.Name) {
				t.Errorf("it names %s", p.Name)
			}
		}
		if _, err := netfile.PartOf(part.Describe("bank")); err != nil {
			t.Errorf("written again, it is refused: %v", err)
		}
	})
}
