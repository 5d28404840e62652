package documents_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// sweepADayLater returns once port's store has nothing loose.
func (w *world) sweepADayLater() {
	w.Must(filepath.WalkDir(w.store("port"), func(path string, _ fs.DirEntry, _ error) error {
		return os.Chtimes(path, time.Time{}, time.Now().Add(-25*time.Hour))
	}))
	w.Revive("port.gateway1")
	w.Until("nothing is loose", func() bool {
		loose, _ := os.ReadDir(filepath.Join(w.store("port"), "~loose", "echo"))
		return len(loose) == 0
	})
}

// put uploads to port's echo under a name, and has a call name the document.
func (c curl) put(path string, content []byte) (id string) {
	answer, _ := c.expect(200, "PUT", path, content)
	id = idPattern.FindString(answer)
	c.expectEnd(client.Call{From: "echo", To: "customs/echo", Attachments: []*client.Attachment{{Id: id}}}, 0, "")
	return id
}

func TestA5TheSweepSparesADocumentWhoseUploadWasRepeatedAndCut(t *testing.T) {
	t.Parallel()
	c := curl{world: start(t, nil)}
	path, content := "/documents?service=echo&upload="+rand.Text(), random(mib+100)
	id := c.put(path, content)
	c.sweepADayLater()
	c.expect(400, "PUT", path+"&sha256="+id, content[:mib])
	c.sweepADayLater()
	c.expectContent(c.port, id, content)
}

// Two documents in one upload's folder would each be destroyed with the other.
func TestA5AnUploadsNameNeverServesASecondDocument(t *testing.T) {
	t.Parallel()
	c := curl{world: start(t, nil)}
	path, content, other := "/documents?service=echo&upload="+rand.Text(), random(2*mib+100), random(100)
	id := c.put(path, content)
	for range 2 {
		if answer, _ := c.expect(400, "PUT", path, other); !strings.Contains(answer, "other content") {
			t.Errorf("the refusal is %s", answer)
		}
		c.expect(400, "PUT", fmt.Sprint(path, "&offset=", mib), other)
		if answer, _ := c.expect(200, "PUT", path, content); idPattern.FindString(answer) != id {
			t.Errorf("the same content gets %s, and had %s", answer, id)
		}
		c.sweepADayLater()
		c.expectContent(c.port, id, content)
		if left := c.holders(c.store("port"), other); left != nil {
			t.Errorf("what was refused stays in %v", left)
		}
	}
	c.expect(200, "DELETE", "/documents/"+id+"?service=echo", nil)
	c.expect(410, "PUT", path, other)
}

// A copy over the store, such as `cp -r` or `mc mirror` makes, leaves what was written since the backup.
func TestA5AnErasureSurvivesABackupThatIsCopiedOverTheStore(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	content, backup := random(mib+32), filepath.Join(t.TempDir(), "backup")
	id := w.send("k", content)
	w.replace(backup, w.store("port"))
	_, err := w.port.Erase(w.Ctx, "echo", id)
	w.Must(err)
	w.Until("the store notes the erasure as done", w.erasedThrough(1))
	w.Stop("port.gateway0", "port.gateway1")
	w.Must(exec.Command("cp", "-r", backup+"/.", w.store("port")).Run())
	w.Start("port.gateway0", "port.gateway1")
	w.Until("the erasure is done again", func() bool { return w.holders(w.store("port"), content) == nil })
}

func TestPlainHTTPRefusesWhatItWouldMisread(t *testing.T) {
	t.Parallel()
	c := curl{world: start(t, nil)}
	// `curl -C 5 -T` sends only the rest of the file.
	c.expect(400, "PUT", "/documents?service=echo", random(5), "Content-Range", "bytes 5-9/10")
	c.expect(400, "PUT", "/documents?service=echo", random(5), "Content-Encoding", "gzip")
	c.expect(400, "PUT", "/documents?service=echo&name=100%.pdf", random(5))
	c.expect(400, "PUT", "/documents?service=echo&sha256="+strings.Repeat("0", 64)+";name=a", random(5))
}

func TestPlainHTTPGivesTheReasonWhyADownloadCannotBegin(t *testing.T) {
	t.Parallel()
	c := curl{world: start(t, nil)}
	id := c.upload(c.port, random(100))[0].Id
	c.Must(os.WriteFile(c.parts("port")[0], random(100), 0o600))
	res, err := c.try("GET", "/documents/"+id+"?service=echo", nil, 0)
	if c.Must(err); res.Body.Close() != nil || res.StatusCode == http.StatusOK {
		t.Errorf("a damaged document gets %s", res.Status)
	}
}

// lastPart is that of a document of two parts or more, of which the ledger's echo has no other.
func (w *world) lastPart(ledger string) string { return slices.Max(w.parts(ledger)) }

func TestADocumentThatNeverArrivedLeavesNothingAndCanBeSentAgain(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	content := random(2*mib + 100)
	call := client.Call{From: "echo", To: "port/echo", Key: "cut", Attachments: w.upload(w.customs, content)}
	w.rot(w.lastPart("customs"))
	_, err := w.customs.Send(w.Ctx, call)
	w.Must(err)
	w.Until("the sound parts have come", func() bool { return len(w.parts("port")) == 2 })
	w.OK("cancel", "customs/echo", "cut")
	w.Until("port keeps none of them", func() bool { return w.parts("port") == nil })
	w.rot(w.lastPart("customs"))
	w.sweepADayLater()
	call.Key = "again"
	status, err := w.customs.Call(w.Ctx, call)
	if w.Must(err); status.Reason != 0 {
		t.Fatalf("the call is rolled back with %q", status.Result)
	}
	w.sweepADayLater()
	w.expectContent(w.port, call.Attachments[0].Id, content)
	_, err = w.port.Erase(w.Ctx, "echo", call.Attachments[0].Id)
	if w.Must(err); w.parts("port") != nil {
		t.Errorf("the erasure leaves %v", w.parts("port"))
	}
}

func TestA5AFoldersNameErasesNothing(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	content := random(100)
	id := w.send("k", content)
	_, err := w.port.Erase(w.Ctx, "echo", filepath.Base(filepath.Dir(w.parts("port")[0])))
	w.expectRefusal(err, ferryv1.Cause_CAUSE_NOT_FOUND)
	w.expectContent(w.port, id, content)
}

func TestA5AnErasureFindsADocumentWhoseHeadIsLost(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	content := random(mib + 100)
	id := w.send("k", content)
	w.sweepADayLater()
	w.Must(os.Remove(filepath.Join(w.store("port"), "echo", id, "head")))
	_, err := w.port.Erase(w.Ctx, "echo", id)
	if w.Must(err); w.parts("port") != nil {
		t.Errorf("the erasure leaves %v", w.parts("port"))
	}
}

func TestA5AnUploadThatGoesOnAfterItsErasureLeavesNothing(t *testing.T) {
	t.Parallel()
	c := curl{world: start(t, nil)}
	path, content := "/documents?service=echo&upload="+rand.Text(), random(3*mib)
	feed, answered := c.beginUpload(path, content[:mib])
	c.Until("a part is stored", func() bool { return c.parts("port") != nil })
	c.gateway = 1
	id := c.put(path, content)
	c.expect(200, "DELETE", "/documents/"+id+"?service=echo", nil)
	c.Until("the store notes the erasure as done", c.erasedThrough(1))
	_, err := feed.Write(content[mib : 2*mib+mib/2])
	c.Must(err)
	c.Until("the slow gateway writes a part", func() bool { return c.parts("port") != nil })
	feed.CloseWithError(io.ErrClosedPipe)
	<-answered
	c.Until("it has erased that again", func() bool { return c.parts("port") == nil })
}

// erasedThrough reports whether port's store has a bookmark at an entry of the log, and no other.
func (w *world) erasedThrough(number int) func() bool {
	return func() bool {
		bookmarks, _ := os.ReadDir(filepath.Join(w.store("port"), "~erasures", "through"))
		return len(bookmarks) == 1 && strings.HasPrefix(bookmarks[0].Name(), fmt.Sprintf("%020d.", number))
	}
}

func TestA2NoCallIsSavedWithADocumentThatTheStoreHasLostOrDamaged(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	for harm, do := range map[string]func(head, part string) error{
		"a lost head": func(head, _ string) error { return os.Remove(head) },
		"a lost part": func(_, part string) error { return os.Remove(part) },
		"a part that is written over": func(_, part string) error {
			return errors.Join(os.WriteFile(part, random(100), 0o600),
				os.Chtimes(part, time.Time{}, time.Now().Add(time.Second)))
		},
	} {
		content := random(100)
		id := w.send(harm, content)
		w.Must(do(filepath.Join(w.store("port"), "echo", id, "head"), w.holders(w.store("port"), content)[0]))
		_, err := w.port.Send(w.Ctx, client.Call{From: "echo", To: "customs/echo",
			Attachments: []*client.Attachment{{Id: id}}})
		w.Log("with", harm)
		w.expectRefusal(err, ferryv1.Cause_CAUSE_NOT_FOUND)
	}
}

func TestA3ADocumentThatIsSentAgainMendsTheReceiversCopy(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	content := random(2*mib + 100)
	id := w.send("k", content)
	w.rot(w.lastPart("customs"))
	w.expectEnd(client.Call{From: "echo", To: "customs/echo", Attachments: []*client.Attachment{{Id: id}}}, 0, "")
	w.expectContent(w.customs, id, content)
}

func TestAProofIsGivenWhileItsDocumentIsOnItsWayAndSaysWhatItLacks(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	content := random(100)
	permit := w.file("permit", content)
	id := strings.TrimSpace(w.OK("document", "put", "customs/desk", permit))
	part, err := filepath.Glob(filepath.Join(w.store("customs"), "desk", "*", "0.*"))
	w.Must(err)
	w.rot(part[0])
	w.work(false, func(*ferryv1.Offer) client.Vote { return client.Vote{Attachments: []*client.Attachment{{Id: id}}} })
	w.expectEnd(client.Call{From: "echo", To: "customs/desk", Key: "k"}, 0, "")
	began := time.Now()
	res, err := w.Link("port", w.Token("port")).Prove(w.Ctx, &ferryv1.ProveRequest{Service: "echo", Key: "k"})
	if time.Since(began) < 5*time.Second {
		t.Error("the gateway has not waited for the document")
	}
	if w.Must(err); !slices.Equal(res.UnsaltedDocuments, []string{id}) {
		t.Errorf("the gateway says that its proof lacks %v", res.UnsaltedDocuments)
	}
	proof := filepath.Join(t.TempDir(), "proof")
	w.Expect("proof port/echo k --out "+proof, 1, id, "before you erase")
	w.OK("verify", proof)
	w.rot(part[0])
	w.expectContent(w.port, id, content)
	w.OK("proof", "port/echo", "k", "--out", proof)
	w.OK("document", "erase", "port/echo", id)
	w.OK("verify", proof, "--attachment", permit)
}
