package adapter

import (
	"context"
	"errors"
	"testing"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/node"
)

func TestOneFullNodeOfSeveralSuppliesNoRoot(t *testing.T) {
	for _, c := range []struct {
		roots []string
		want  string
	}{
		{[]string{"true"}, "true"},
		{[]string{"false", "true", "true"}, "true"},
		{[]string{"off", "true", "true"}, "true"},
		{[]string{"false", "true"}, ""},
		{[]string{"false", "off", "off", "true"}, ""},
	} {
		l := &node.Ledger{Nodes: make([]chain.Node, len(c.roots))}
		got, err := agreedRoot(t.Context(), l, func(_ context.Context, adapter int) ([]byte, error) {
			if c.roots[adapter] == "off" {
				return nil, errors.New("it is off")
			}
			return []byte(c.roots[adapter]), nil
		})
		if string(got) != c.want || (err != nil) != (c.want == "") {
			t.Errorf("%v give %q, %v", c.roots, got, err)
		}
	}
}
