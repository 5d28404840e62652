package documents_test

import (
	"regexp"
	"strings"
	"sync"
	"testing"
)

// Each run finds no call under the key, and uploads the file under an ID of its own. So does a resend whose first
// attempt is saved during its upload.
func TestRunsOfOneCommandThatOverlapAreOneCall(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	line := strings.Fields("call port/echo customs/echo pay --key k --attach " + w.file("bill.pdf", random(8*mib)))
	var runs sync.WaitGroup
	for range 4 {
		runs.Go(func() {
			said, err := w.Command(t.Context(), line...).CombinedOutput()
			if err != nil || !strings.Contains(strings.Join(strings.Fields(string(said)), " "), "index 1 ") {
				t.Errorf("%v:\n%s", err, said)
			}
		})
	}
	runs.Wait()
}

func TestTheUploadOfACallThatIsNotSavedCanBeErased(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	content := random(100)
	_, said, code := w.Try("call", "port/echo", "customs/echo", "--after", "none", "--attach", w.file("bill", content))
	id := regexp.MustCompile(`[0-9a-f]{64}`).FindString(said)
	if code != 1 || id == "" {
		t.Fatalf("exit code %d, and no ID:\n%s", code, said)
	}
	w.OK("document", "erase", "port/echo", id)
	if left := w.holders(w.store("port"), content); left != nil {
		t.Errorf("these still have it: %v", left)
	}
}
