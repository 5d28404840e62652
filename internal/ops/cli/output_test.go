package cli_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestAMistakeBeforeTheJSONFlagIsReportedInJSON(t *testing.T) {
	o := testnet.New(t)
	if _, stderr, _ := o.Try("call", "--json", "--lane", "300"); !json.Valid([]byte(stderr)) {
		t.Fatalf("a mistake after the flag gives %q", stderr)
	}
	var wrong error
	if _, stderr, _ := o.Try("call", "--lane", "300", "--json"); !json.Valid([]byte(stderr)) {
		wrong = fmt.Errorf("it prints %q", stderr)
	}
	openbug.Shows(t, "Some mistakes on the command line break the rules for scripts", wrong)
}
