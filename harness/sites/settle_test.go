package sites_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/registry"
)

func (w *world) editSettlement(from, to string, edit func(*admin.Settlement)) {
	w.Helper()
	var s admin.Settlement
	content, err := os.ReadFile(from)
	w.Must(err)
	w.Decode(string(content), &s)
	edit(&s)
	content, err = json.Marshal(s)
	w.Must(err)
	w.Must(os.WriteFile(to, content, 0o600))
}

// outcome is the edit that writes one for a call.
func outcome(key, outcome string) func(*admin.Settlement) {
	return func(s *admin.Settlement) {
		for i := range s.Calls {
			if s.Calls[i].Key == key {
				s.Calls[i].Outcome = outcome
			}
		}
	}
}

func TestASettlementWhoseFirstPartHasOnlyEndedDealsCanBeRepeated(t *testing.T) {
	t.Parallel()
	w, _ := inDirectory(t, true)
	file := filepath.Join(t.TempDir(), "settlement.json")
	w.Succeeds("call bank/echo port/echo x", "executed")
	w.Stop("relay-0", "relay-1")
	w.destroy(false)
	w.Expect("admin peer suspend bank port", 0)
	w.Expect("admin settlement draft bank port "+file, 0)
	var committed []string
	w.editSettlement(file, file, func(s *admin.Settlement) {
		for i := range registry.MostCommitted + 1 {
			id := registry.Key{1, byte(i), byte(i >> 8)}
			s.Locked, committed = append(s.Locked, id), append(committed, fmt.Sprintf("--committed=%x", id[:]))
		}
	})
	w.OK(append([]string{"admin", "settlement", "sign", "port", file}, committed...)...)
	w.Expect("admin settlement apply bank "+file, 0, "final at height")
	w.Expect("admin settlement apply bank "+file, 0, "already so")
}

func TestAMemberThatIsGoneIsSettledWith(t *testing.T) {
	t.Parallel()
	w, _ := inDirectory(t, true)
	dir := t.TempDir()
	file, edited := filepath.Join(dir, "settlement.json"), filepath.Join(dir, "edited.json")
	in, out := w.flow("bank", "port", *burst), w.flow("port", "bank", *burst)
	in.moves(*burst)
	out.stop()

	// Port decides a call of which bank never hears, since bank is down by then. Another never reaches port.
	w.Expect("admin service add port/desk stuck --callers bank/echo", 0)
	w.Expect("admin service set port/desk --stall-limit 1h", 0)
	w.Expect("call bank/echo port/desk --detach --key unheard", 0, "saved")
	w.Eventually("status", "bank/echo -> port/desk")
	w.Stop("bank.node0")
	w.Expect("admin service set port/desk --stall-limit 1s", 0)
	w.Eventually("calls port/desk --incoming", "stalled")
	w.Stop("relay-0", "relay-1")
	w.Start("bank.node0")
	w.Succeeds("call bank/echo port/echo --detach --key undelivered", "saved")
	w.Succeeds("call bank/echo port/echo --detach --key by-hand", "saved")
	w.Expect("admin settlement draft bank port "+file, 1, "peer suspend")
	w.Expect("admin peer suspend bank port", 0)
	in.stop()
	w.Expect("admin settlement draft bank port "+file, 0, "open calls from bank to port")
	w.Expect("admin settlement sign port "+file, 1, "still runs")
	w.kill(w.named("port.node0", "port.node1", "port.node2"))
	w.Expect("admin settlement sign port "+file, 1, "still runs on port.node3")
	w.destroy(false)
	w.Start("relay-0", "relay-1")

	w.Expect("admin settlement apply bank "+file, 1, "is not signed")
	w.editSettlement(file, edited, outcome("unheard", "executed"))
	w.Expect("admin settlement sign port "+edited, 1, "own verdict on it is: stalled")
	w.editSettlement(file, file, outcome("by-hand", "executed"))
	w.Expect("admin settlement sign port "+file, 1, "no copy of port shows", `"by-hand" is "executed"`)
	w.editSettlement(file, edited, outcome("unheard", "stalled")) // The copy confirms this one, which covers no other.
	w.Expect("admin settlement sign port "+edited+" --written 1", 1, "gives 2 calls an outcome")
	w.Expect("admin settlement sign port "+file+" --written 1", 0, "Rolled back")
	w.editSettlement(file, edited, outcome("undelivered", "executed"))
	w.Expect("admin settlement apply bank "+edited, 1, "not as it was signed")
	w.Expect("admin settlement apply bank "+file, 0, "final at height")
	w.Expect("admin settlement apply bank "+file, 0, "already so")

	w.Eventually("calls bank/echo", `stalled key "unheard" token app by agreement`,
		`cancelled key "undelivered" token app by agreement`, `executed key "by-hand" token app by agreement`)
	proof := filepath.Join(dir, "proof")
	w.OK("proof", "bank/echo", "by-hand", "--out", proof)
	w.Expect("verify "+proof+" --settlement "+file, 0, "executed, by a settlement", "the admin of port signed")
	w.Expect("verify "+proof+" --settlement "+edited, 1, "not as it was signed")
	w.Expect("call bank/echo port/echo", 1, "port is gone for good")
	w.Eventually("doctor", "Found 0 problems")

	// Every escrow is freed, and bank has paid for just what port executed.
	var paid int
	w.Until("every call has ended", func() bool {
		paid = w.tally(in.client, "paid")
		return w.tally(in.client, "sent") == paid+w.tally(in.client, "refunded")
	})
	listed := w.OK("calls", "port/books", "--incoming", "--verdict", "executed", "--from", "archive")
	if executed := strings.Count(listed, "\n"); executed != paid {
		t.Errorf("port has executed %d calls, and bank has paid for %d", executed, paid)
	}

	// A cold start of the survivor does not wait for the gone ledger, which it refuses if that is restored.
	w.kill(w.named("bank.node0"))
	w.forget(w.named("bank.node0")[0])
	w.Start("bank.node0")
	w.Expect("proceed bank", 0)
	w.Eventually("call bank/echo port/echo", "port is gone for good")
	w.Expect("restore port", 1, "must not run again")
	w.Expect("restore port --without bank --old-validators-gone --despite-settlement", 0)
	w.Start()
	w.Until("port hears of the settlement", func() bool {
		log, _ := os.ReadFile(w.Layout.Log("port.node0"))
		return strings.Contains(string(log), "their member has signed a settlement with bank")
	})
	w.Expect("proceed port --without bank", 0)
	w.Succeeds("call port/echo bank/echo --detach --key ghost", "saved")
	w.Expect("call port/echo bank/echo --key ghost --wait 2s", 1)
	w.Expect("admin thaw bank port", 1)
	w.Eventually("doctor", "settled with as gone for good")
}

// Promise 3: port may have executed the call after its backup.
func TestASettlementRollsNothingBackOnACopyThatMayBeOld(t *testing.T) {
	t.Parallel()
	w, dir := start(t, func(*netfile.LedgerPlan) {}), t.TempDir()
	file, early, late := filepath.Join(dir, "settlement.json"), filepath.Join(dir, "early"), filepath.Join(dir, "late")
	w.Eventually("call bank/echo port/echo --key first --wait 5s", "executed")
	w.OK("backup", "port", early)
	w.Eventually("call bank/echo port/echo --key second --wait 5s", "executed")
	w.Stop("relay-0", "relay-1")
	w.OK("backup", "port", late)
	w.OK("admin", "service", "add", "port/later", "echo")
	last, changes := w.height(), 0
	w.Until("bank keeps a later block", func() bool {
		changes++
		w.OK("admin", "service", "add", fmt.Sprint("port/later", changes), "echo")
		lists, _ := filepath.Glob(filepath.Join(w.Layout.NodeData("bank.node0"), "handovers", "port", "*"))
		return slices.ContainsFunc(lists, func(list string) bool {
			kept := sighting.ReadList(list).GetHandovers()
			return len(kept) > 0 && kept[0].GetHeight() > last
		})
	})
	w.kill(w.portProcesses())
	w.OK("call", "bank/echo", "port/echo", "--detach", "--key", "open", "--timeout", "1s")
	w.OK("admin", "peer", "suspend", "bank", "port")
	w.OK("admin", "settlement", "draft", "bank", "port", file)

	sign := "admin settlement sign port " + file + " --no-archive"
	w.Expect(sign, 1, "1 open call", "no copy of it was read")
	w.Expect(sign+" --from "+early, 1, "bank has taken a segment that it does not have")
	w.Eventually(sign+" --from "+late, "bank.node0 holds an attestation")
	w.Expect(sign+" --from "+w.Layout.NodeData("port.node0"), 1, "--roll-back-rest")
	w.Expect("admin settlement apply bank "+file, 1, "is not signed")
	w.Succeeds(sign+" --from "+late+" --roll-back-rest", "Rolled back: 1")
	w.Expect("admin settlement apply bank "+file, 0, "final at height")
}

func TestEachSurvivorSettlesOnTheArchivesWordOnceNoNodeRuns(t *testing.T) {
	t.Parallel()
	port := testnet.Ledger("port")
	port.Engine, port.BlockMS, port.Archive, port.OffSite = netfile.Comet, 100, t.TempDir(), true
	w := &world{Net: testnet.Start(t, port, testnet.Ledger("bank"), testnet.Ledger("customs"))}
	survivors, dir := []string{"bank", "customs"}, t.TempDir()
	for _, survivor := range survivors {
		w.Eventually("call "+survivor+"/echo port/echo --key first --wait 5s", "executed")
	}
	w.Stop("relay-0")
	w.kill(w.named("port.node0", "port.node1", "port.node2", "port.gateway0"))
	w.Pause(w.Process("port.node3"))
	for _, survivor := range survivors {
		w.OK("call", survivor+"/echo", "port/echo", "--detach", "--key", "open")
		w.OK("admin", "peer", "suspend", survivor, "port")
		w.OK("admin", "settlement", "draft", survivor, "port", filepath.Join(dir, survivor))
	}
	w.Expect("admin settlement sign port "+filepath.Join(dir, "bank"), 1, "still runs on port.node3")
	w.kill(w.named("port.node3"))
	for _, survivor := range survivors {
		w.Expect("admin settlement sign port "+filepath.Join(dir, survivor), 0, "Rolled back: 1")
		w.OK("admin", "settlement", "apply", survivor, filepath.Join(dir, survivor))
		// Only the nodes' notes name a bucket that `admin archive` has given.
		text, err := os.ReadFile(w.Layout.File)
		w.Must(err)
		text = regexp.MustCompile(`(?m)^(archive|off_site) = .*\n`).ReplaceAll(text, nil)
		w.Must(os.WriteFile(w.Layout.File, text, 0o600))
	}
}

// papers defers each long call, and gives any other a large result.
func papers() contract.Contract {
	return contract.Contract{
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if call.Long {
				return nil, ctx.Defer()
			}
			return make([]byte, 250<<10), nil
		},
		Abandon: func(contract.Context, contract.Outcome) error { return nil },
	}
}

func TestLargeResultsBehindAPendingCallStopNoDraft(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port", [2]string{"papers", "papers"}), testnet.Ledger("bank"))
	n.Eventually("call bank/echo port/echo --key first --wait 5s", "executed")
	n.OK("call", "bank/echo", "port/papers", "--long", "--timeout", "1h", "--detach")
	for range 70 {
		n.OK("call", "bank/echo", "port/papers", "--detach")
	}
	n.OK("call", "bank/echo", "port/papers")
	n.OK("admin", "peer", "suspend", "bank", "port")
	n.Expect("admin settlement draft bank port "+filepath.Join(t.TempDir(), "draft.json"), 0, "1 open call")
}

func TestARestoreOfALedgerThatWasSettledWithAdvisesNoOtherFlag(t *testing.T) {
	t.Parallel()
	w, _ := inDirectory(t, true)
	file := filepath.Join(t.TempDir(), "settlement.json")
	w.Succeeds("call bank/echo port/echo x", "executed")
	w.destroy(false)
	w.OK("admin", "peer", "suspend", "bank", "port")
	w.OK("admin", "settlement", "draft", "bank", "port", file)
	w.OK("admin", "settlement", "sign", "port", file)
	w.OK("admin", "settlement", "apply", "bank", file)
	_, said, code := w.Try("restore", "port")
	if code != 1 {
		t.Fatalf("exit code %d:\n%s", code, said)
	}
	var wrong error
	advisesAnother := strings.Contains(said, "--without") || strings.Contains(said, "--accept-loss")
	if advisesAnother && !strings.Contains(said, "--despite-settlement") {
		wrong = errors.New(said)
	}
	openbug.Shows(t, "A restore of a ledger that has been settled with first gives the wrong advice", wrong)
}
