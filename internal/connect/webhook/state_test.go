package webhook_test

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func (d *desk) refusesToStart(want string, flags ...string) {
	d.Helper()
	if _, said, code := d.Try(d.flags(flags...)...); code != 1 || !strings.Contains(said, want) {
		d.Fatalf("it ended with %d and %.300q, want %q", code, said, want)
	}
}

// forget puts the desk's data back to before its first request.
func (d *desk) forget() {
	d.mu.Lock()
	defer d.mu.Unlock()
	clear(d.taken)
	clear(d.lanes)
}

func TestAnEarlyBlockBringsAllAgainInOrderThoughTheFileIsKept(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.interfere(func(w http.ResponseWriter, e *event) bool {
		fails := e.Type == "call.verdict" && e.Data.Index == 2
		if fails {
			w.Header().Set("Retry-After", "300")
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return fails
	})
	d.start("hook", "--from-block", "1")
	d.call(d.Client("port"), 0, "a")
	d.call(d.Client("port"), 0, "b")
	d.Eventually("doctor", "503")
	d.Process("hook").Kill()
	d.refusesToStart("would pass over", "--from-block", "1000000")
	d.forget()
	d.meddle.Store(nil)
	d.Revive("hook")
	d.hears(0, "verdict 1 executed a cleared", "verdict 2 executed b cleared")
}

func TestAFileThatIsCutOrLostHidesNoRollback(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	state := filepath.Join(d.Layout.Data, "webhooks", "customs/desk")
	d.start("hook")
	d.call(d.Client("port"), 0, "guns")
	d.hears(0, "offer 1 guns", "verdict 1 rolled_back refused banned")
	d.Process("hook").Kill()
	d.forget()
	d.Must(os.Truncate(state, int64(3*os.Getpagesize())))
	d.refusesToStart("is cut short")
	d.Must(os.Remove(state))
	d.refusesToStart("give --from-block")
	d.refusesToStart("too high", "--from-block", "1000000")
	d.refusesToStart("give --from-block")
	d.start("again", "--from-block", "1")
	d.hears(0, "verdict 1 rolled_back refused banned")
}

// releasedFile writes a file of 0.5.0. Its cursors are at a block, and it has one request undelivered.
func (d *desk) releasedFile(block byte, pair, request string) (path string) {
	path = filepath.Join(d.TempDir(), "state")
	db, err := bbolt.Open(path, 0o600, nil)
	d.Must(err)
	d.Must(errors.Join(db.Update(func(tx *bbolt.Tx) error {
		cursor := []byte{8, block}
		service, _ := tx.CreateBucket([]byte("customs/desk"))
		queue, _ := service.CreateBucket([]byte(pair))
		return errors.Join(service.Put([]byte("verdicts"), cursor), service.Put([]byte("outcomes"), cursor),
			queue.SetSequence(7), queue.Put(binary.BigEndian.AppendUint64(nil, 7), []byte(request)))
	}), db.Close()))
	return path
}

func TestAFileOfTheFifthReleaseIsDeliveredAndGoneOnFrom(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.start("hook", "--state", d.releasedFile(1, "customs/desk to port/echo lane 1",
		`{"id": "outcome_1", "made": "2027-01-08T00:00:00Z", "body": {"type": "call.outcome",
		"timestamp": "2027-01-08T00:00:00Z", "data": {"lane": 1, "index": 7, "verdict": "executed"}}}`))
	d.hears(1, "outcome 7 executed")
	d.call(d.Client("port"), 0, "a")
	d.hears(0, "offer 1 a", "verdict 1 executed a cleared")
}

func TestARequestThatTheFifthReleaseLeftDoesNotOvertakeAReplay(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.start("hook")
	d.call(d.Client("port"), 0, "a")
	d.call(d.Client("port"), 0, "b")
	d.Until("all has come", func() bool { return d.count() == 4 })
	d.Process("hook").Kill()
	last := d.lane(0)[3]
	body, err := json.Marshal(last)
	d.Must(err)
	state := d.releasedFile(2, "customs/desk from port/echo lane 0",
		fmt.Sprintf(`{"id": %q, "body": %s}`, last.ID, body))
	d.forget()
	d.start("again", "--state", state, "--from-block", "1")
	d.hears(0, "verdict 1 executed a cleared", "verdict 2 executed b cleared")
	d.refusesToStart("whose blocks are unknown", "--from-block", "2",
		"--state", d.releasedFile(2, "customs/desk from port/echo lane 0", "{}"))
}

func firstID(t *testing.T, rules uint32) string {
	customs := testnet.Ledger("customs", [2]string{"desk", "worker"})
	customs.Rules = rules
	d := deskOn(testnet.Start(t, testnet.Ledger("port"), customs))
	d.start("hook")
	d.call(d.Client("port"), 0, "a")
	return d.lane(0)[0].ID
}

func TestALedgerOfAnEarlierReleaseKeepsItsIDsAndANewOneHasItsOwn(t *testing.T) {
	t.Parallel()
	const released = "offer_1214d776fad61ffbb32b9fcd9259d4b6"
	if id := firstID(t, 5); id != released {
		t.Errorf("the ID %s has become %s", released, id)
	}
	if pilot, next := firstID(t, 6), firstID(t, 6); pilot == next || next == released {
		t.Errorf("two networks have the ID %s", next)
	}
}
