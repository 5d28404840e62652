package cli_test

import (
	"encoding/json"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestAMistakeBeforeTheJSONFlagIsReportedInJSON(t *testing.T) {
	o := testnet.New(t)
	for line, inJSON := range map[string]bool{
		"call --json --lane 300": true, "call --lane 300 --json": true, "call --nonsense x --json": true,
		"nonsense --json": true, "call --lane 300": false, "call --lane 300 -- --json": false,
	} {
		if _, stderr, code := o.Try(strings.Fields(line)...); json.Valid([]byte(stderr)) != inJSON || code != 2 {
			t.Errorf("`ferry %s` exits %d with %q", line, code, stderr)
		}
	}
}
