package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestLedgersOnHostsAreReplicatedUnlessToldOtherwise(t *testing.T) {
	t.Parallel()
	for flags, want := range map[string]struct {
		engine string
		nodes  int
	}{
		"--hosts a,b,c,d" + aBucket:    {netfile.Comet, 4},
		"--hosts a,b,c,d --engine sim": {netfile.Sim, 1},
		"":                             {netfile.Sim, 1},
	} {
		o := testnet.New(t)
		o.OK(strings.Fields("init --base-port 7000 " + flags)...)
		if l := o.Network().Ledger("port"); l.Engine != want.engine || len(l.Nodes) != want.nodes {
			t.Errorf("init %s makes a %s ledger of %d nodes, want %v", flags, l.Engine, len(l.Nodes), want)
		}
	}
}

func TestServicesOnHostsStartClosed(t *testing.T) {
	t.Parallel()
	for flags, want := range map[string]string{"--hosts a,b,c,d" + aBucket: "[] [echo desk]", "": "[*] [*]"} {
		o := testnet.New(t)
		o.Expect("init --base-port 7000 --service desk=worker "+flags, 0)
		if l := o.Network().Ledger("port"); fmt.Sprint(l.Services[1].Callers, l.Tokens[0].Services) != want {
			t.Errorf("init %s gives the services %v and the tokens %v", flags, l.Services, l.Tokens)
		}
	}
}

func TestAFieldInAnotherCaseIsUnknown(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.OK("init", "--hosts", "Quay,b", "--sites", "Quay=north", "--base-port", "7000",
		"--archive", "https://s3.example/b/p")
	sound := readFile(o, o.Layout.File)
	o.Expect("validate", 0)
	for _, c := range [][3]string{
		{"callers = ['*']", "callers = [], CALLERS = ['*']", "services[0].CALLERS: unknown field"},
		{"'b:7000'", "'quay:07000'", "already used"},
	} {
		o.Must(os.WriteFile(o.Layout.File, []byte(strings.Replace(sound, c[0], c[1], 1)), 0o600))
		o.Expect("validate", 1, c[2])
	}
}

func TestANewLedgersPaceFollowsItsEngineUnlessItIsGiven(t *testing.T) {
	t.Parallel()
	for flags, want := range map[string]int{"--engine comet": 200, "": 500, "--engine comet --block-ms 1000": 1000} {
		o := testnet.New(t)
		o.OK(strings.Fields("init --base-port 7000 " + flags)...)
		if got := o.Network().Ledger("port").BlockMS; got != want {
			t.Errorf("init %s writes block_ms %d, want %d", flags, got, want)
		}
	}
}
