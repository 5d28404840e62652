package netfile

import "testing"

func TestDocumentsNeedABucketOfTheirOwnAndHaveADefaultOnlyOnLoopback(t *testing.T) {
	for documents, sound := range map[string]bool{
		"https://s3.example/blocks/documents": false, "https://s3.example/blocks2": true, "https://s3.example": false,
	} {
		l := Ledger{Archive: "https://s3.example/blocks/port", Documents: documents}
		if err := l.checkDocuments(); (err == nil) != sound {
			t.Errorf("%s: %v", documents, err)
		}
	}
	for address, want := range map[string]string{"127.0.0.1:7000": "/net", "10.0.0.1:7000": ""} {
		if got, _ := In("/net").DocumentStore(&Ledger{Name: "port", Nodes: []Node{{Address: address}}}); got != want {
			t.Errorf("a ledger at %s keeps documents in %q", address, got)
		}
	}
}
