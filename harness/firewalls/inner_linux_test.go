package firewalls_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
)

func TestAMembersOwnProcessesUseItsInnerAddressesAndOthersItsOuter(t *testing.T) {
	w := newWorld(t)
	port, bank := w.newSite("port", 443, 444), w.newSite("bank", 443)
	initPort := fmt.Sprintf("member init port --validators 2 --relays 1 --archive %s/ferry/port --hosts %s --outer ",
		w.store, port.inner)
	port.Expect(initPort+port.outer, 2, "--outer", "host:port")
	port.Expect(initPort+port.outer+":443", 1, "2 nodes and 1 outer")
	port.Expect(initPort+port.outer+":443,"+port.outer+":444", 0)
	// The bank's outer address is on another machine, which passes it on.
	passedOn := w.publish("tcp", bank.outer+":443")
	bank.OK("member", "init", "bank", "--validators", "1", "--relays", "0", "--hosts", bank.outer,
		"--base-port", "443", "--outer", passedOn, "--archive", w.store+"/ferry/bank")
	found(port.Operator, bank.Operator)
	port.start()
	bank.start()
	bank.Eventually("call bank/echo port/echo --key first", "executed")
	bank.Succeeds("doctor")
	port.Succeeds("doctor")

	t.Log("with its outer ports shut, the member still works inside, and its doctor says what others lack")
	port.shell("nft insert rule inet wall in tcp dport '{ 443, 444 }' reject with tcp reset")
	port.Stop("port.node0", "port.node1", "port.gateway0", "port.relay-0")
	port.start()
	port.Eventually("call port/echo bank/echo --key second", "executed")
	port.Eventually("doctor", "closed address", "port.node1", port.outer+":444")

	t.Log("running processes follow the file")
	path := netfile.InnerFile(port.Layout.File)
	text, err := os.ReadFile(path)
	w.Must(err)
	edited := string(text)
	for i, node := range port.Network().Ledger("port").Nodes {
		edited = strings.Replace(edited, node.Inner.Address, fmt.Sprintf("%s:%d", port.inner, 1000+i), 1)
	}
	w.Must(os.WriteFile(path, []byte(edited), 0o600))
	// Only a node that serves at its new inner address has this finding.
	port.Eventually("doctor", "not at "+port.outer+":443", "not at "+port.outer+":444")
	port.Eventually("call port/echo bank/echo --key third", "executed")
	port.Expect("validate", 0, "(inside, "+port.inner+":1001)")
	w.Must(os.WriteFile(path, []byte(strings.Replace(edited, "node1", "nod1", 1)), 0o600))
	port.Expect("validate", 1, "network.inner.toml", "port.nod1")
}
