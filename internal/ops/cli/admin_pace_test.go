package cli_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestALedgerAndItsGatewayFollowANewPace(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet", "--validators", "1")
	o.Expect("admin pace port", 2, "--block-ms")
	o.Expect("admin pace port --block-steps 5", 1, "only rises")
	o.Expect("admin pace port --block-ms 77 --at 9999999", 0, "final at height")
	o.Expect("admin show port", 0, "from block 9999999")
	o.Expect("admin pace port --cancel", 0, "final at height")
	o.Expect("admin pace port --block-ms 70 --block-steps 30000 --block-mib 40", 0, "final at height")
	o.Eventually("admin show port", "block_ms 70, block_steps 30000, block_mib 40")
	o.Eventually("call port/echo customs/echo --key one", "executed")
	log, err := os.ReadFile(o.Layout.Log("port.gateway0"))
	if o.Must(err); !strings.Contains(string(log), "another pace") {
		t.Errorf("the gateway has logged only:\n%s", log)
	}
}

func TestAnIdleLedgerCompletesAListing(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet", "--validators", "1")
	o.Expect("call port/echo customs/echo --key one", 0)
	o.Expect("calls port/echo --until "+time.Now().Add(3*time.Second).UTC().Format(time.RFC3339), 0, "one")
}
