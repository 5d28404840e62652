package documents_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/wire/limit"
)

func TestADocumentIsSentReadProvenAndErasedByCommands(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	content := random(5*mib + 17)
	bill, forged := w.file("debtor-name.pdf", content), w.file("forged.pdf", random(len(content)))
	call := "call port/echo customs/echo hello --key k --attach "
	var sent struct{ Attachments []struct{ ID string } }
	w.Decode(w.OK(strings.Fields(call+bill+" --json")...), &sent)
	id := sent.Attachments[0].ID
	w.Expect(call+bill, 0, "executed", id, "did not run again")
	w.Expect(call+forged, 1, "other content")

	saved := filepath.Join(t.TempDir(), "saved")
	w.Expect("document get customs/desk "+id+" "+saved, 1, "has no document")
	w.Expect("document get customs/echo "+id+" "+saved, 0, "debtor-name.pdf", "application/pdf")
	w.Expect("document get customs/echo "+id+" "+saved, 1, "exists")
	if got, _ := os.ReadFile(saved); !bytes.Equal(got, content) {
		t.Fatal("customs has other bytes")
	}
	early := w.file("early.json", []byte(w.OK("proof", "port/echo", "k")))
	w.Expect("verify "+early+" --attachment "+forged, 1, "NOT proven", "none of")
	w.Expect("verify "+early+" --attachment=", 1)

	for _, service := range []string{"port/echo", "customs/echo"} {
		if len(w.finished(w.store(strings.TrimSuffix(service, "/echo")), content)) != 6 {
			t.Fatalf("the search does not find the parts of %s", service)
		}
		w.Expect("document erase "+service+" "+strings.Repeat("0", 64), 1, "has no document")
		w.Expect("document erase "+service+" "+id, 0, id)
		w.Expect("document erasures "+service, 0, id, "app")
		w.Expect("document get "+service+" "+id+" "+saved+"2", 1, "erased", "by app")
	}
	left := slices.Concat(w.holders(w.Layout.Dir, content), w.holders(w.Layout.Dir, []byte("debtor-name")))
	if left != nil {
		t.Errorf("after both erasures, these have the document or its name: %v", left)
	}
	late := w.file("late.json", []byte(w.OK("proof", "port/echo", "k")))
	w.Expect("verify "+early+" --attachment "+bill+" --payload "+w.file("payload", []byte("hello")), 0, "matches")
	w.Expect("verify "+late, 0, "executed", id, "not checked")
	w.Expect("verify "+late+" --attachment "+bill, 1, "lacks a document's salt")
	w.Expect("call port/echo customs/echo --attach id:"+id, 1, "is erased")
}

func TestFilesThatCannotBeDocumentsAreRefusedBeforeAnyKeyIsUsed(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	huge := w.file("huge", nil)
	call := "call port/echo customs/echo --key k --attach "
	w.Expect(call+huge, 2, "empty")
	w.Must(os.Truncate(huge, limit.DocumentBytes+1))
	w.Expect(call+huge, 1, "over the limit of 1 GiB")
	w.Expect(call+"id:1234", 2, "64 hexadecimal digits")
	w.Expect(call+w.file("small", []byte("x")), 0, "executed")
}

func TestADealsLegsGetOnlyTheirOwnDocuments(t *testing.T) {
	t.Parallel()
	w := start(t, nil, plan("bank"))
	content := random(mib)
	bill := w.file("bill", content)
	deal := "deal port/echo bank/echo pay customs/echo clear --key d --attach "
	w.Expect(deal+"nobody/echo="+bill, 2, "TO=FILE")
	w.Expect(deal+"customs/echo="+bill, 0, "executed", "attached")
	w.Expect(deal+"customs/echo="+bill, 0, "did not run again")
	if w.holders(w.store("bank"), content) != nil || w.holders(w.store("customs"), content) == nil {
		t.Error("the document is not at the leg that it was for, or is at another")
	}
	proof := w.file("proof.json", []byte(w.OK("proof", "port/echo", "d")))
	w.Expect("verify "+proof+" --attachment "+bill, 0, "leg to customs/echo: matches")
}

func TestA3ACallThatWaitsForADocumentIsShownAndRolledBack(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	id := strings.TrimSpace(w.OK("document", "put", "port/echo", w.file("bill", random(100))))
	w.Expect("call port/echo customs/echo --attach id:"+id, 0, "executed")
	w.rot(w.parts("port")[0])
	w.Must(os.Remove(w.parts("customs")[0]))
	call := "call port/echo customs/echo --attach id:" + id
	w.Expect(call+" --key stuck --detach", 0, "saved")
	w.Eventually("trace stuck", "for its document "+id, "cannot read the document from its store")
	w.Eventually("doctor", "stalled pair", "for its document")
	w.Expect("status", 0, "document", id)
	w.Expect("document erase port/echo "+id, 1, "is open")
	w.OK("cancel", "port/echo", "stuck")
	w.Eventually("trace stuck", "cancelled")
	w.Expect(call, 1, "has no document")
	w.Expect("document erase port/echo "+id, 0)
}

func TestAnAdminSetsAQuotaAndAPeriod(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	content := random(600 << 10)
	call := "call port/echo customs/echo --attach " + w.file("bill", content)
	w.Expect("admin document-quota customs port 1MiB", 0)
	w.Expect(call, 0, "executed")
	w.Expect(call, 1, "over_quota")
	for _, bad := range []string{"0d", "soon", "1m", "18m", "500y", fmt.Sprint(uint64(1)<<63, "d")} {
		w.Expect("admin service set customs/echo --keep-documents "+bad, 2, "not a period")
	}
	w.Expect("admin service set customs/echo --keep-documents 10y", 0, "3660d")
	w.Expect("admin show customs", 0, "1.0 MiB for port", "3660d by echo")
	w.Expect("admin service set customs/echo --keep-documents 1s", 0)
	w.Eventually("document erasures customs/echo", "~period")
	w.Until("the store has let go of it", func() bool { return w.holders(w.store("customs"), content) == nil })
	w.Expect("admin service set customs/echo --keep-documents forever", 0)
	w.Expect(call, 0, "executed")
	if len(w.holders(w.store("port"), content)) != 3 {
		t.Error("port has not kept its own copies")
	}
}
