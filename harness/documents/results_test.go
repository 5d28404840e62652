package documents_test

import (
	"bytes"
	"regexp"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/wire/document"
)

// askFor has customs answer a call with new documents, and returns their IDs.
func (w *world) askFor(contents ...[]byte) (ids []string) {
	var attachments []*client.Attachment
	for _, content := range contents {
		attachment, err := w.customs.Upload(w.Ctx, client.Document{Service: "desk", Content: bytes.NewReader(content)})
		w.Must(err)
		attachments, ids = append(attachments, attachment), append(ids, attachment.Id)
	}
	w.work(true, func(*ferryv1.Offer) client.Vote { return client.Vote{Attachments: attachments} })
	w.expectEnd(client.Call{From: "echo", To: "customs/desk"}, 0, "")
	return ids
}

func TestA4ResultsDocumentsThatWaitAtAnUpgradeAllCome(t *testing.T) {
	t.Parallel()
	w := start(t, func(port, customs *member) { port.Rules, customs.Rules = document.Rules, document.Rules })
	w.OK("admin", "document-quota", "port", "customs", "4000")
	contents := [][]byte{random(3000), random(3000)}
	ids := w.askFor(contents...)
	w.Eventually("doctor", "quota is used up")
	w.OK("admin", "upgrade", "port")
	w.OK("admin", "upgrade", "customs")
	for i, id := range ids {
		w.expectContent(w.port, id, contents[i])
		_, err := w.port.Erase(w.Ctx, "echo", id)
		w.Must(err)
		w.Until("customs may erase its copy", func() bool {
			_, err := w.customs.Erase(w.Ctx, "desk", id)
			return err == nil
		})
	}
}

// Under rules 7 a callee has no count of its loans, so only the caller's own ledger can hold its retirement up.
func TestR21NeitherEndRetiresWhileAResultsDocumentIsOnItsWay(t *testing.T) {
	t.Parallel()
	w := start(t, func(_, customs *member) { customs.Rules = document.Rules })
	for _, name := range []string{"port", "customs"} {
		w.Expect(regexp.MustCompile(`member (add|approve) [^\n]+`).FindString(w.OK("member", "publish", name)), 0)
	}
	w.OK("admin", "document-quota", "port", "customs", "1")
	content := random(100)
	id := w.askFor(content)[0]
	for name, why := range map[string]string{"customs": "documents on their way", "port": "still on their way"} {
		w.RunsOut("member retire "+name+" --wait 3s", why)
		w.OK("member", "retire", name, "--undo")
	}
	w.OK("admin", "document-quota", "port", "customs", "100")
	w.OK("member", "retire", "customs")
	w.expectContent(w.port, id, content)
}
