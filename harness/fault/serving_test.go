package fault

import (
	"slices"
	"testing"
)

func TestServingNodesAreThoseThatTheMachinesHavePooled(t *testing.T) {
	in := newInjector(t, `{ name = "patch", kind = "restart", target = "validators:serving", at_s = 1, down_s = 1 }`)
	want := []string{"bank-0.node2", "port-0.node0", "port-1.node0"}
	in.pool = func(own []string) ([]string, error) {
		if slices.Sort(own); !slices.Equal(own, []string{"bank-0.node0", "port-0.node0", "port-1.node0"}) {
			t.Errorf("with no node running, it brought %v", own)
		}
		return want, nil
	}
	if err := in.resolve(t.Context(), in.episodes[0]); err != nil || !slices.Equal(targets(in.episodes...), want) {
		t.Errorf("it took %v: %v", targets(in.episodes...), err)
	}
}
