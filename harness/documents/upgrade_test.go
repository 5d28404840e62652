package documents_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/document"
)

// firstRelease is 0.7.0, the first with documents. Its stores have no mark and no index.
const firstRelease = "d3d813ff640ae12605e520a3c43e0123d2b4a292"

func TestAStoreOfTheFirstReleaseOpensWholeAndCanBeShared(t *testing.T) {
	t.Parallel()
	released := testnet.Build(t, filepath.Join(testnet.Source(t, firstRelease), "cmd/ferry"))
	w := start(t, func(port, customs *member) { port.Rules, customs.Rules = document.Rules, document.Rules })
	w.runAs(released, "port.gateway")
	w.runAs(released, "customs.gateway")
	old, fresh := curl{w, 0, ""}, curl{w, 1, ""}
	cut := func(c curl, content []byte) (path string) {
		path = "/documents?service=echo&name=scan&upload=" + rand.Text()
		feed, _ := c.beginUpload(path, content[:mib+mib/2])
		w.Until("a part is stored", func() bool { return len(w.finished(w.store("port"), content)) > 0 })
		feed.CloseWithError(io.ErrClosedPipe)
		return path
	}
	resume := func(c curl, path string, content []byte) (id string) {
		if answer, _ := c.expect(200, "GET", path, nil); !strings.Contains(answer, fmt.Sprint(mib)) {
			t.Fatalf("with one part stored, the answer is %s", answer)
		}
		return c.put(fmt.Sprint(path, "&offset=", mib), content[mib:])
	}

	// A transfer is under way, an upload is cut, one document is kept, one has lost its head, and the erasure of
	// another such has left its parts.
	moving, begun, kept, headless, left := random(2*mib+100), random(2*mib), random(100), random(100), random(100)
	waiting := client.Call{From: "echo", To: "customs/echo", Lane: 1, Key: "k", Attachments: w.upload(w.port, moving)}
	spoilt := w.lastPart("port")
	w.rot(spoilt)
	_, err := w.port.Send(w.Ctx, waiting)
	w.Must(err)
	w.Until("the sound parts have come", func() bool { return len(w.parts("customs")) == 2 })
	documents := map[string][]byte{w.send("kept", kept): kept}
	headlessID, leftID := w.send("headless", headless), w.send("left", left)
	w.sweepADayLater()
	path := cut(old, begun)
	for _, id := range []string{headlessID, leftID} {
		w.Must(os.Remove(filepath.Join(w.store("port"), "echo", id, "head")))
	}
	old.expect(200, "DELETE", "/documents/"+leftID+"?service=echo", nil)

	w.runAs("", "customs.gateway")
	w.runAs("", "port.gateway1")
	w.rot(spoilt)
	w.expectEnd(waiting, 0, "")
	documents[waiting.Attachments[0].Id], documents[resume(fresh, path, begun)] = moving, begun
	fresh.expect(200, "DELETE", "/documents/"+headlessID+"?service=echo", nil)
	if rest := w.holders(w.store("port"), headless); rest != nil {
		t.Errorf("the erasure leaves %v", rest)
	}
	w.Until("what the old erasure left is gone", func() bool { return w.holders(w.store("port"), left) == nil })

	// Each release goes on with, reads and erases what the other has written.
	handed, own := random(2*mib), random(100)
	documents[resume(old, cut(fresh, handed), handed)] = handed
	documents[fresh.put("/documents?service=echo", own)] = own
	for id, content := range documents {
		w.expectContent(w.customs, id, content)
		for _, c := range []curl{old, fresh} {
			if got, _ := c.expect(200, "GET", "/documents/"+id+"?service=echo", nil); got != string(content) {
				t.Errorf("gateway %d reads other bytes of %s", c.gateway, id)
			}
		}
		old.expect(200, "DELETE", "/documents/"+id+"?service=echo", nil)
	}
	if w.parts("port") != nil {
		t.Errorf("the store still has %v", w.parts("port"))
	}
}
