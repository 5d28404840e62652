package firewalls_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"tidewater.example/ferry/internal/testkit/pgtest"
)

// sendDocument has one member attach a file to a call, and the other read it.
func sendDocument(w *world, from, to *site) {
	w.Helper()
	content := strings.Repeat("a bill of lading ", 200_000)
	var sent struct{ Attachments []struct{ ID string } }
	bill := w.file("bill", content)
	from.Decode(from.OK("call", from.name+"/echo", to.name+"/echo", "--attach", bill, "--json"), &sent)
	copied := filepath.Join(w.TempDir(), "copy")
	to.OK("document", "get", to.name+"/echo", sent.Attachments[0].ID, copied)
	if got, _ := os.ReadFile(copied); string(got) != content {
		w.Fatalf("%s has other bytes than %s sent", to.name, from.name)
	}
}

func TestEveryLinkOfAMemberGoesThroughItsProxy(t *testing.T) {
	w := newWorld(t)
	port, bank := w.newSite("port", 7000), w.newSite("bank", 7000)
	for _, s := range []*site{port, bank} {
		s.OK("member", "init", s.name, "--validators", "1", "--relays", "1", "--hosts", s.outer, "--base-port", "7000",
			"--archive", w.store+"/ferry/"+s.name, "--service", "books=worker")
	}
	found(port.Operator, bank.Operator)
	port.start()
	bank.start()
	port.Eventually("call port/echo bank/echo --key first", "executed")
	sendDocument(w, port, bank)
	port.Succeeds("doctor")
	port.OK("admin", "relay", "add", "port.relay-1")

	t.Log("the firewall lets nothing else out, and the proxy wants its password")
	for setting, want := range map[string]string{
		"FERRY_PROXY=": "connection refused",
		"FERRY_PROXY=http://ferry:no@" + port.proxy: "the proxy of $FERRY_PROXY at " + port.proxy + " refuses",
	} {
		if said, err := port.tryWith(setting, "doctor"); err == nil || !strings.Contains(said, want) {
			t.Errorf("with %s, doctor gave %v:\n%s", setting, err, said)
		}
	}
	if said, err := port.tryWith("FERRY_PROXY=proxy:3128", "relay port.relay-0"); err == nil ||
		!strings.Contains(said, "$FERRY_PROXY must be") {
		t.Errorf("a relay with a wrong setting gave %v:\n%s", err, said)
	}

	t.Log("both connectors")
	var hooked atomic.Bool
	service := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "second") {
			hooked.Store(true)
		}
	}))
	defer service.Close()
	run(port.Operator, "hook", "connect", "webhook", "port/echo", "--from-block", "1", "--allow-http",
		"--url", "http://"+w.publish("tcp", service.Listener.Addr().String()),
		"--secret-file", w.file("secret", "whsec_"+strings.Repeat("abcd", 11)))
	database := pgtest.New(t)
	remote := url.URL{Scheme: "postgres", User: url.User("ferry"), Path: "postgres"}
	remote.Host = w.publish("unix", filepath.Join(database.Dir, ".s.PGSQL.5432"))
	run(port.Operator, "books", "connect", "postgres", "port/books", "--database", remote.String())
	books, err := pgx.Connect(t.Context(), database.Database())
	w.Must(err)
	defer books.Close(t.Context())
	w.until("the connector has its schema", func() bool {
		_, err := books.Exec(t.Context(), "INSERT INTO ferry.calls (destination) VALUES ('bank/echo')")
		return err == nil
	})

	t.Log("the proxy restarts")
	w.killProxy()
	w.startProxy()
	port.Eventually("call port/echo bank/echo --key second", "executed")
	w.until("the webhook has the outcome", hooked.Load)
	w.until("the database has the outcome", func() (executed bool) {
		err := books.QueryRow(t.Context(), "SELECT outcome = 'executed' FROM ferry.calls").Scan(&executed)
		return err == nil && executed
	})
}
