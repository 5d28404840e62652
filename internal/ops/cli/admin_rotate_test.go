package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/registry"
)

// R14: the rotation of a command that was cut short can share a block with that of its second run.
func TestARotationThatIsSentTwiceSucceedsAndARivalIsRefused(t *testing.T) {
	o := testnet.Running(t, "--block-ms", "500")
	network := o.Network()
	port, err := admin.Dial(network, o.Layout, network.Ledger("port"))
	o.Must(err)
	defer port.Close()
	var current *registry.Registry
	successors := func() []identity.PublicKey {
		current, err = port.Current(t.Context())
		o.Must(err)
		validators, err := port.Successors(current, 0)
		o.Must(err)
		return validators
	}
	together := func(sets ...[]identity.PublicKey) (heights []uint64, _ error) {
		heights, failures := make([]uint64, len(sets)), make([]error, len(sets))
		var running sync.WaitGroup
		for i, set := range sets {
			running.Go(func() { heights[i], failures[i] = port.Rotate(t.Context(), current, set) })
		}
		running.Wait()
		return heights, errors.Join(failures...)
	}

	same := successors()
	_, err = together(same, same)
	o.Must(err)
	// Rivals both succeed only if a block happens to end between them.
	if heights, err := together(successors(), successors()); err == nil && (heights[0] == 0 || heights[1] == 0) {
		t.Errorf("a refused rotation passed for done: the heights are %v", heights)
	}
	o.Expect("call port/echo customs/echo tea", 0, "executed")
}

func TestARotationDeletesTheRetiredKeysOrNamesThem(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		engine, rules string
		deleted       int
	}{{"sim", "5", 3}, {"comet", "5", 3}, {"sim", "6", 3}} {
		t.Run(c.engine+c.rules, func(t *testing.T) {
			t.Parallel()
			o := testnet.New(t)
			o.OK("member", "assemble", initMember(o, "port", "--relays", "1", "--engine", c.engine))
			edited := regexp.MustCompile(`rules = \d+`).ReplaceAllString(readFile(o, o.Layout.File), "rules = "+c.rules)
			o.Must(os.WriteFile(o.Layout.File, []byte(edited), 0o600))
			o.Start()
			awaitNodes(o)
			l := o.Network().Ledger("port")
			var rotated struct {
				Details struct {
					Deleted []string `json:"retired_keys_deleted"`
					Left    []string `json:"retired_keys_left"`
				}
			}
			o.Decode(o.OK("admin", "rotate", "port", "--replace", "3", "--json"), &rotated)
			if said := rotated.Details; len(said.Deleted) != c.deleted || len(said.Left) != 3-c.deleted {
				t.Errorf("the command says %+v", said)
			}
			gone := 0
			for _, key := range l.Validators {
				if o.Layout.Holder(l, key) < 0 {
					gone++
				}
			}
			if gone != c.deleted {
				t.Errorf("%d keys are gone, want %d", gone, c.deleted)
			}
			var nodes []string
			for _, node := range l.Nodes {
				nodes = append(nodes, node.Name)
			}
			o.Stop(nodes...)
			o.Start(nodes...)
			o.Eventually("admin token create port later --services *", "set token later")
		})
	}
}

func TestARotationOutlastsReadersLeasesAndNamesThePeersThatLackIt(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.OK("init", "--ledgers", "port,customs", "--engine", "comet", "--validators", "1", "--block-ms", "100")
	o.Start("port.node0", "customs.node0")
	o.Succeeds("admin show port")
	o.Succeeds("admin show customs")
	var result struct {
		Details struct {
			NotYetAt []string `json:"not_yet_at"`
		}
	}
	began := time.Now()
	o.Decode(o.OK("admin", "rotate", "port", "--json"), &result)
	if took := time.Since(began); took < light.Lease {
		t.Errorf("the command returned after %v, while a reader may count the retired keys", took)
	}
	if lagging := result.Details.NotYetAt; !slices.Equal(lagging, []string{"customs"}) {
		t.Errorf("with no relay, the peers that lack the rotation are %v", lagging)
	}
}

func TestARotationThatIsNeverSentLeavesNoKeys(t *testing.T) {
	o := soleMember(t, "--engine", "comet")
	keys := func() []string {
		files, _ := filepath.Glob(filepath.Join(o.Layout.ProcessKeys("port.node*"), "validators", "*.key"))
		return files
	}
	o.Stop("port.node3")
	o.Must(os.RemoveAll(o.Layout.SigningKeys(o.Network().Ledger("port"), 3)))
	before := keys()
	o.Expect("admin rotate port", 1, "runs elsewhere")
	if after := keys(); len(before) != 3 || !slices.Equal(after, before) {
		t.Errorf("it had the keys %v, and has %v", before, after)
	}
}
