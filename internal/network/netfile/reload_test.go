package netfile_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/member"
)

func byName[Entry any](list []Entry, name func(Entry) string) []Entry {
	return slices.SortedFunc(slices.Values(list), func(a, b Entry) int { return cmp.Compare(name(a), name(b)) })
}

func contentOf(n *netfile.Network) []any {
	return []any{
		byName(n.Members, func(m netfile.Member) string { return m.Name }),
		byName(n.Ledgers, func(l netfile.Ledger) string { return l.Name }),
		byName(n.Relays, func(r netfile.Relay) string { return r.Name }),
		byName(n.Records(), func(r *member.Record) string { return r.Name }),
	}
}

// R20: two of the members are in the file, and two are known only by their records.
func TestReloadGivesWhatLoadWould(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	layout, network := generateMember(t, "port")
	parts := []*netfile.Network{network.Part("port")}
	for _, name := range []string{"bank", "customs", "carrier"} {
		_, other := generateMember(t, name)
		if parts = append(parts, other); name == "bank" {
			must(network.Add(other, 0))
		}
	}
	must(network.Write(layout.File))
	was, random := netfile.Stamp(layout.File), rand.New(rand.NewPCG(1, 2))
	network, err := netfile.Load(layout.File)
	must(err)
	dir := strings.TrimSuffix(layout.File, ".toml") + ".records"
	must(os.Mkdir(dir, 0o755))
	for step := range 100 {
		from := parts[random.IntN(len(parts))]
		name := from.Ledgers[0].Name
		part, file := from.Part(name), filepath.Join(dir, name+".record")
		part.Ledgers[0].Nodes[0].Address, part.Ledgers[0].Seed = fmt.Sprint("new.example:", step+1), int64(step)
		part.Relays[0].Name = fmt.Sprint(name, ".relay", step)
		record := part.Describe(name)
		record.Number, record.Key = random.Uint64N(3), [32]byte{byte(random.IntN(2))}
		kind := random.IntN(8)
		if kind == 0 {
			record.Description = []byte("garbled")
		}
		must(os.WriteFile(file, record.Encode(), 0o644))
		must(os.Chtimes(file, time.Time{}, time.Unix(int64(step+1), 0)))
		if kind == 1 {
			must(os.Remove(file))
		}

		now, written := netfile.Stamp(layout.File), network.Written()
		network, err = network.Reload(layout.File, was, now)
		must(err)
		loaded, err := netfile.Load(layout.File)
		must(err)
		if was = now; !reflect.DeepEqual(contentOf(network), contentOf(loaded)) {
			t.Fatalf("step %d gave\n%+v\nand not\n%+v", step, network, loaded)
		}
		if kind != 1 && network.Written() != written {
			t.Fatalf("step %d read the network file again for a record", step)
		}
	}
}
