package documents_test

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/openbug"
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
	w.Until("the store notes the erasure as done", func() bool {
		_, err := os.Stat(filepath.Join(w.store("port"), "~erasures", "done"))
		return err == nil
	})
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

func TestADocumentThatNeverArrivedCanBeSentAgainADayLater(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	call := client.Call{From: "echo", To: "port/echo", Key: "cut", Attachments: w.upload(w.customs, random(100))}
	part := w.parts("customs")[0]
	w.Must(os.Rename(part, part+".away"))
	_, err := w.customs.Send(w.Ctx, call)
	w.Must(err)
	w.Eventually("trace cut", "cannot read the document from its store")
	w.OK("cancel", "customs/echo", "cut")
	w.Eventually("trace cut", "cancelled")
	w.Must(os.Rename(part+".away", part))
	w.sweepADayLater()
	call.Key = "again"
	status, err := w.customs.Call(w.Ctx, call)
	if w.Must(err); status.Reason != 0 {
		err = fmt.Errorf("the call is rolled back with %q", status.Result)
	}
	openbug.Shows(t, "A document whose call ended before it arrived is barred from that service a day later", err)
}
