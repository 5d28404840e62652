package netfile

import "testing"

func TestDocumentsNeedABucketOfTheirOwnAndHaveADefaultOnlyOnLoopback(t *testing.T) {
	for documents, sound := range map[string]bool{
		"https://s3.example/blocks/documents": false, "https://s3.example/blocks2": true, "https://s3.example": false,
	} {
		l := Ledger{Archive: "https://s3.example/blocks/port"}
		if _, _, err := In("/net").DocumentStore(&l, documents); (err == nil) != sound {
			t.Errorf("%s: %v", documents, err)
		}
	}
	for address, want := range map[string]string{"127.0.0.1:7000": "/net", "10.0.0.1:7000": ""} {
		l := Ledger{Name: "port", Nodes: []Node{{Address: address}}}
		if got, _, _ := In("/net").DocumentStore(&l, ""); got != want {
			t.Errorf("a ledger at %s keeps documents in %q", address, got)
		}
	}
}
