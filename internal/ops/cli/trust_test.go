package cli_test

import (
	"errors"
	"os"
	"regexp"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// An admin's second machine has the file and the anchor from before a rotation.
func TestAMachineThatWasAwayTooLongNeedsAFingerprint(t *testing.T) {
	o := soleMember(t, "--engine", "comet", "--validators", "1")
	o.Eventually("admin key-window port 2h", "port set the key window")
	second := o.Layout
	second.File = o.TempDir() + "/network.toml"
	there, file := " --network "+second.File, readFile(o, o.Layout.File)
	anchor := readFile(o, o.Layout.AnchorFile("port"))
	away := func(span time.Duration) {
		seen := `"seen":"` + time.Now().Add(-span).Format(time.RFC3339) + `"`
		aged := regexp.MustCompile(`"seen":"[^"]+"`).ReplaceAllString(anchor, seen)
		o.Must(netfile.WriteAnchor(second.AnchorFile("port"), []byte(aged)))
	}
	o.Must(os.WriteFile(second.File, []byte(file), 0o600))
	var before, after struct{ Fingerprint string }
	o.Decode(o.OK("trust", "port", "--json"), &before)
	o.Expect("admin rotate port", 0)
	o.Expect("admin key-window port 3h", 0)
	o.Decode(o.OK("trust", "port", "--json"), &after)

	away(light.TrustingPeriod - time.Hour)
	o.Expect("trust port"+there, 0, after.Fingerprint)

	away(light.TrustingPeriod + time.Hour)
	o.Expect("admin key-window port 4h"+there, 1, "has expired", "ferry trust port")
	o.Expect("doctor"+there, 1, "renew this machine's trust with `ferry trust port`")
	o.Expect("trust port"+there, 1, "has expired", before.Fingerprint)
	o.Expect("trust port --fingerprint 00"+there, 1, "nothing has changed")
	o.Expect("trust port --fingerprint "+after.Fingerprint+there, 0, after.Fingerprint)
	o.Expect("admin key-window port 4h"+there, 0)
}

func TestANewMachineOfAnOldLedgerNeedsAFingerprint(t *testing.T) {
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	o.OK("init", "--ledgers", "port", "--engine", "comet", "--validators", "1", "--block-ms", "100")
	network := o.Network()
	network.Ledger("port").GenesisUnixMS -= (light.TrustingPeriod + time.Hour).Milliseconds()
	o.Must(errors.Join(network.Write(o.Layout.File), process.Found(network, "")))
	trust := "trust port --fingerprint " + light.Fingerprint(network.Ledger("port").GenesisRoot())
	o.Expect(trust, 0)
	o.Start()
	o.Eventually("admin key-window port 2h", "port set the key window")

	there := withFileOfToday(o, keysOf(o, "port"))
	o.Expect("admin key-window port 3h"+there, 1, "has expired", "only from the network file", "ferry trust port")
	o.Expect(trust+there, 0)
	o.Expect("admin key-window port 3h"+there, 0)
}

func TestDoctorMarksTheWordsOfNodesThatAreNoQuorum(t *testing.T) {
	o := soleMember(t, "--engine", "comet")
	o.Eventually("admin key-window port 2h", "port set the key window")
	awaitNodes(o)
	o.Stop("port.node2", "port.node3")
	o.Eventually("doctor", "3 of its 4 validators must", "by its own word", "port.node0 is at block")
}
