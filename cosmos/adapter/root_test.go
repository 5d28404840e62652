package adapter

import (
	"context"
	"errors"
	"strings"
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

func TestAFullNodeThatAdaptersShareCountsOnce(t *testing.T) {
	for addresses, want := range map[string]string{
		"false:1 false:1 true:1":        "",
		"false:1 false:1 true:1 true:2": "true",
		"true:1 true:1 true:1":          "true",
	} {
		l := &node.Ledger{}
		for address := range strings.FieldsSeq(addresses) {
			l.Nodes = append(l.Nodes, chain.Node{Settings: map[string]string{SettingGRPC: address}})
		}
		got, err := agreedRoot(t.Context(), l, func(_ context.Context, adapter int) ([]byte, error) {
			root, _, _ := strings.Cut(l.Nodes[adapter].Settings[SettingGRPC], ":")
			return []byte(root), nil
		})
		if string(got) != want || (err != nil) != (want == "") {
			t.Errorf("%s give %q, %v", addresses, got, err)
		}
	}
}
