package inspect

import "testing"

func TestAnArchiveThatHoldsUpItsLedgerComesBeforeTheHalt(t *testing.T) {
	archive, halt := Finding{Kind: FewCopies, From: "port"}, Finding{Kind: HaltedLedger, From: "port"}
	v := &visit{Diagnosis: Diagnosis{Stopped: map[string]Kind{"port": HaltedLedger}}}
	if v.rank(archive) > v.rank(halt) {
		t.Error("the halt comes before its cause")
	}
	if elsewhere := (Finding{Kind: FewCopies, From: "bank"}); v.rank(elsewhere) < v.rank(halt) {
		t.Error("the archive of a ledger that runs comes before a halt")
	}
	v.Findings = []Finding{{Kind: ProcessDown, From: "port"}}
	if v.rank(archive) < v.rank(v.Findings[0]) {
		t.Error("copies that are few for lack of nodes come before those nodes")
	}
}
