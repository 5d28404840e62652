package contracttest

import (
	"slices"
	"strconv"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// Invoke runs a service's Invoke handler, and returns the reason if it refuses. The key is made up if empty.
func (n *Network) Invoke(service, key string, payload []byte) error {
	n.t.Helper()
	return n.do(service, txn.Op{Kind: txn.Invoke, Key: n.keyOr(key), Body: payload})
}

func (n *Network) keyOr(given string) string {
	if given != "" {
		return given
	}
	n.keys++
	return "contracttest-" + strconv.Itoa(n.keys)
}

// Logs are all that a service's handlers have logged, in order.
func (n *Network) Logs(service string) (logs [][]byte) {
	n.t.Helper()
	ledger, name := n.find(service)
	for _, block := range ledger.Blocks {
		for log, err := range event.Logs(block.Events.Logs) {
			if err != nil {
				n.t.Fatal(err)
			}
			if log.Service == name {
				logs = append(logs, log.Data)
			}
		}
	}
	return logs
}

// Cut delivers nothing to or from a ledger until heal is called. The ledger still makes blocks.
func (n *Network) Cut(ledger string) (heal func()) {
	n.t.Helper()
	found, _ := n.find(ledger + "/")
	n.cut[found] = true
	return func() { delete(n.cut, found) }
}

// heardBy lists the ledgers whose deliveries reach one.
func (n *Network) heardBy(ledger *brokertest.Ledger) []*brokertest.Ledger {
	unheard := func(l *brokertest.Ledger) bool { return n.cut[l] || n.cut[ledger] }
	return slices.DeleteFunc(slices.Clone(n.ledgers), unheard)
}
