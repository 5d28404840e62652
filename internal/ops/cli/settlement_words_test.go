package cli_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/ferry/internal/ops/admin"
)

func TestR29ASignerTakesNoOutcomeFromTheSurvivorsDraft(t *testing.T) {
	port, bank, file := drafted(t)
	written := func(outcome, result string) {
		editSettlement(port, file, func(s *admin.Settlement) {
			s.Calls[0].Outcome, s.Calls[0].Result, s.Calls[0].Attested = outcome, []byte(result), true
		})
	}
	written("rolled-back", "")
	bank.Expect("admin settlement sign bank "+file+" --no-archive", 1, "nothing shows what bank did with 1 open call")
	for outcome, result := range map[string]string{"executed": "", "refused": "", "open": "paid in full"} {
		written(outcome, result)
		bank.Expect(signingOf(file), 1, "no copy of bank shows", `"payment"`)
		bank.Expect(signingOf(file)+" --written 2", 1, "no copy of bank shows")
		bank.Expect(signingOf(file)+" --written 1", 0)
	}
}

// The signer's clock is right here, and the command cannot tell that from one which is ahead.
func TestR29TheSignersClockAloneEndsNoDeadline(t *testing.T) {
	port, bank := twoMembers(t)
	port.Succeeds("call port/echo bank/echo", "executed")
	bank.Must(bank.Group.Stop())
	port.Expect("call port/echo bank/echo --detach --key payment --timeout 1h", 0, "saved")
	file := filepath.Join(t.TempDir(), "settlement.json")
	port.OK("admin", "peer", "suspend", "port", "bank")
	port.OK("admin", "settlement", "draft", "port", "bank", file)
	editSettlement(bank, file, func(s *admin.Settlement) { s.Calls[0].Deadline = time.Now().Add(-time.Hour) })
	draft, err := os.ReadFile(file)
	bank.Must(err)
	bank.Expect(signingOf(file), 0, "Rolled back: 1")
	bank.Must(os.WriteFile(file, draft, 0o600))
	port.Stop("port.node0")
	bank.Expect(signingOf(file)+" --without port", 1, "could execute 1 call", "do not tell this machine the time")
}
