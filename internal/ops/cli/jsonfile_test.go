package cli

import (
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
