package documents_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestDoctorNamesAStoreThatCannotBeUsed(t *testing.T) {
	t.Parallel()
	absent := filepath.Join(t.TempDir(), "unmounted")
	w := start(t, func(_, customs *member) { customs.Documents = absent })
	w.Eventually("call customs/echo port/echo --key k", "executed")
	var wrong error
	if said, _, _ := w.Try("doctor"); !strings.Contains(said, "documents") {
		wrong = errors.New(said)
	}
	openbug.Shows(t, "A wrong store of documents shows only once it is used", wrong)
}
