package curl_test

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m, nil) }

func TestScript(t *testing.T) {
	need.Program(t, "curl")
	n := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("bank"))
	output, err := exec.CommandContext(n.Ctx, "sh", "call.sh", n.Layout.Dir, n.Gateways("port")[0].Address,
		"order-1").Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}

	type cargo struct {
		Container string
		Tonnes    float64
	}
	type answer struct {
		Index, Code string
		Duplicate   bool
		JSON        cargo
		Outcome     struct {
			Verdict string
			JSON    cargo
		}
		Details []struct{ Debug struct{ Retry, Key string } }
	}
	var answers []answer
	for line := range strings.Lines(string(output)) {
		if strings.HasPrefix(line, "{") {
			answers = append(answers, answer{})
			n.Must(json.Unmarshal([]byte(line), &answers[len(answers)-1]))
		}
	}
	if len(answers) != 4 {
		t.Fatalf("want 4 answers:\n%s", output)
	}
	sent := cargo{"MSKU-305", 21.5}
	first, again, found, conflict := answers[0], answers[1], answers[2], answers[3]
	if first.Index != "1" || first.Outcome.Verdict != "VERDICT_EXECUTED" || first.Outcome.JSON != sent {
		t.Errorf("call: %+v", first)
	}
	if again.Index != "1" || !again.Duplicate {
		t.Errorf("R7: resend: %+v", again)
	}
	if found.JSON != sent {
		t.Errorf("look-up: %+v", found)
	}
	if conflict.Code != "already_exists" || len(conflict.Details) != 1 ||
		conflict.Details[0].Debug.Retry != "RETRY_NEW_KEY" || conflict.Details[0].Debug.Key != "order-1" {
		t.Errorf("R7: conflict: %+v", conflict)
	}
}
