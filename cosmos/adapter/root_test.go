package adapter

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/ferry/chain"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/node"
)

// agreedRoot has full nodes whose roots nothing proves, and tells those apart by their chain IDs.
func agreedRoot(t *testing.T, l *node.Ledger, ask func(adapter int) (string, error)) (string, error) {
	agreed, err := agreedTip(t.Context(), l, l.Believed(), func(_ context.Context, adapter int) (sighting, error) {
		chainID, err := ask(adapter)
		return sighting{&tip{root: attestation.Root{ChainID: chainID}}, strconv.Itoa(adapter)}, err
	})
	if err != nil {
		return "", err
	}
	return agreed.root.ChainID, nil
}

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
		got, err := agreedRoot(t, l, func(adapter int) (string, error) {
			if c.roots[adapter] == "off" {
				return "", errors.New("it is off")
			}
			return c.roots[adapter], nil
		})
		if got != c.want || (err != nil) != (c.want == "") {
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
		got, err := agreedRoot(t, l, func(adapter int) (string, error) {
			root, _, _ := strings.Cut(l.Nodes[adapter].Settings[SettingGRPC], ":")
			return root, nil
		})
		if got != want || (err != nil) != (want == "") {
			t.Errorf("%s give %q, %v", addresses, got, err)
		}
	}
}
