package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/ops/admin"
)

func TestASlipInAnEditedFileIsRefusedWithItsLine(t *testing.T) {
	read := func(fields string) error {
		path := filepath.Join(t.TempDir(), "edited.json")
		if err := os.WriteFile(path, []byte("\ufeff{\r\n\"calls\": [\r\n{"+fields+"}]}"), 0o600); err != nil {
			t.Fatal(err)
		}
		return readJSON(path, new(admin.Settlement))
	}
	const executed = `"outcome": "executed"`
	if err := read(executed); err != nil {
		t.Fatal(err)
	}
	for _, slip := range []string{
		`, "outcome": "open"`, `, "Outcome": "open"`, ` "result": ""`, `,`, `, "result": "in plain text"`, `}]} {`,
	} {
		if err := read(executed + slip); err == nil || !strings.Contains(err.Error(), "edited.json:3: ") {
			t.Errorf("%s gave %v", slip, err)
		}
	}
}

// A write in place would leave the editor's work cut short after a crash, or on a full disk.
func TestAnEditedFileIsReplacedWholeAndItsLinkStays(t *testing.T) {
	dir := t.TempDir()
	path, link, former := filepath.Join(dir, "edited.json"), filepath.Join(dir, "link"), filepath.Join(dir, "former")
	err := errors.Join(writeJSON(path, "edited"), os.Symlink(path, link), os.Link(path, former),
		writeJSON(link, "signed"))
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{path: "signed", former: "edited"} {
		var got string
		if err := readJSON(name, &got); err != nil || got != want {
			t.Errorf("%s has %q, %v; want %q", name, got, err, want)
		}
	}
}

func TestAPipeThatIsNamedAsAFileIsWrittenTo(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	err = errors.Join(writeJSON(fmt.Sprint("/dev/fd/", writer.Fd()), 1), writer.Close())
	if got, _ := io.ReadAll(reader); err != nil || string(got) != "1\n" {
		t.Errorf("the pipe has %q, %v", got, err)
	}
}
