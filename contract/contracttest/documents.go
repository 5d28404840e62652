package contracttest

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/document"
)

// Document returns the attachment that an app would get by uploading some content. It has no salt, so the same content
// gives the same ID.
func Document(content string) contract.Attachment {
	return document.Refs{brokertest.Document(content)}.Attachments()[0]
}

// attached returns the call's one list of attachments, or that of each leg.
func (n *Network) attached(call Call) document.Lists {
	n.t.Helper()
	lists := [][]contract.Attachment{call.Attachments}
	if len(call.Legs) > 0 {
		lists = nil
		for _, leg := range call.Legs {
			lists = append(lists, leg.Attachments)
		}
	}
	var parsed []document.Refs
	for _, attachments := range lists {
		refs, err := document.ParseRefs(attachments, func(a contract.Attachment) string { return a.ID })
		if err != nil {
			n.t.Fatal(err)
		}
		for i := range refs {
			refs[i].Size = uint64(attachments[i].Size)
		}
		parsed = append(parsed, refs)
	}
	return document.ListsOf(parsed...)
}

// bringDocuments does the gateways' part, unless the ledger is cut off. It reports whether there were any.
func (n *Network) bringDocuments(ledger *brokertest.Ledger) bool {
	n.t.Helper()
	arrivals := ledger.Arrivals()
	if n.cut[ledger] || len(arrivals) == 0 {
		return false
	}
	for _, op := range arrivals {
		n.apply(ledger, op)
	}
	return true
}
