package upgrade_test

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	_ "modernc.org/sqlite"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/pgtest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func (l *load) spec(name string, args ...string) launch.Spec {
	return launch.Spec{Name: name, Log: l.Layout.Log(name), Args: append(args, "--dir", l.Layout.Dir)}
}

// useBank runs the release's SQL example on north. It returns a check for when the load has stopped.
func (l *load) useBank(r release) (check func()) {
	server := pgtest.New(l)
	db, err := pgxpool.New(l.ctx, server.Database())
	l.Must(err)
	l.Cleanup(func() { l.stop(); db.Close() })
	l.old.OK("connect", "postgres", "--install", "--database", server.Database())
	example, err := os.ReadFile(filepath.Join(r.source, "examples", "postgres", "bank.sql"))
	l.Must(err)
	_, err = db.Exec(l.ctx, string(example)+`INSERT INTO bank.accounts VALUES ('ann', 1000000, 0);
		INSERT INTO bank.peers VALUES ('south/echo'), ('east/echo')`)
	l.Must(err)
	l.launch(l.old, l.spec("bank", "connect", "postgres", "north/bank", "--database", server.Database(),
		"--serve", "bank"))
	holds := func(condition string, args ...any) (yes bool) {
		return db.QueryRow(l.ctx, "SELECT "+condition, args...).Scan(&yes) == nil && yes
	}
	l.until("the connector has entered its service", func() bool { return holds("count(*) > 0 FROM ferry.services") })

	l.keepCalling("deposits", client.Call{
		From: "south/echo", To: "north/bank", Payload: []byte(`{"account": "ann", "amount": 1000}`),
	}, executed)
	l.repeat("payments", func(int64) error {
		var key string
		err := db.QueryRow(l.ctx, "SELECT bank.pay('ann', 'east/echo', 'bob', 1)").Scan(&key)
		for err == nil && !holds("outcome IS NOT NULL FROM ferry.calls WHERE key = $1", key) {
			time.Sleep(50 * time.Millisecond)
			err = l.ctx.Err()
		}
		return err
	})
	return func() {
		l.until("the bank's books are right", func() bool {
			return holds("cents = $1 AND held = 0 AND NOT EXISTS (SELECT FROM ferry.problems) FROM bank.accounts",
				1000000+1000*l.turns("deposits")-l.turns("payments"))
		})
	}
}

// A desk is an HTTP service that accepts every call, and notes the IDs of its requests.
type desk struct {
	mu sync.Mutex
	// ids has those of each request, by its type, pair and index.
	ids map[string][]string
}

func (d *desk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var message struct {
		Type string
		Data struct {
			From, To string
			Index    uint64
		}
	}
	if err := json.NewDecoder(r.Body).Decode(&message); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ids[fmt.Sprint(message)] = append(d.ids[fmt.Sprint(message)], r.Header.Get("webhook-id"))
	fmt.Fprint(w, `{"vote": "accept", "result": "stamped"}`)
}

func (d *desk) heard() map[string][]string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.ids)
}

// useDesk runs a webhook connector on south. Its check has this build deliver everything again.
func (l *load) useDesk() (check func()) {
	d := &desk{ids: map[string][]string{}}
	server, secret := httptest.NewServer(d), filepath.Join(l.TempDir(), "secret")
	l.Cleanup(server.Close)
	l.Must(os.WriteFile(secret, []byte("whsec_MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY="), 0o600))
	l.launch(l.old, l.spec("desk", "connect", "webhook", "south/desk", "--serve", "--url", server.URL,
		"--secret-file", secret))
	l.keepCalling("forms", client.Call{From: "north/echo", To: "south/desk"}, executed)
	l.keepCalling("letters", client.Call{From: "south/desk", To: "east/echo"}, executed)
	return func() {
		forms, letters := int(l.turns("forms")), int(l.turns("letters"))
		l.until("the desk has every request", func() bool { return len(d.heard()) == 2*forms+letters })
		spec, before := l.kill("desk")[0], d.heard()
		spec.Args = append(spec.Args, "--from-block", "1")
		l.launch(l.Operator, spec)
		l.until("the desk has every verdict and outcome again", func() bool {
			repeated := d.heard()
			maps.DeleteFunc(repeated, func(name string, ids []string) bool { return len(ids) == len(before[name]) })
			return len(repeated) >= forms+letters
		})
		for request, ids := range d.heard() {
			if len(slices.Compact(slices.Clone(ids))) != 1 {
				l.Errorf("%s came as %q", request, ids)
			}
		}
	}
}

// useWarehouse runs the release's Go worker on east, and never rebuilds it.
func (l *load) useWarehouse(r release) (check func()) {
	const stock = 1000000
	database := filepath.Join(l.TempDir(), "warehouse.db")
	_, err := l.Group.Start(launch.Spec{
		Name: "warehouse", Log: l.Layout.Log("warehouse"),
		Binary: testnet.Build(l, filepath.Join(r.source, "examples", "worker-sqlite")),
		Args: []string{
			"-network", l.Layout.File, "-ledger", "east", "-token", l.Layout.Token("east", netfile.AppToken),
			"-db", database, "-stock", fmt.Sprint(stock),
		},
	})
	l.Must(err)
	l.keepCalling("orders", client.Call{
		From: "north/echo", To: "east/warehouse", Payload: []byte(`{"shipment": "s1", "pallets": 1}`),
	}, executed)
	return func() {
		db, err := sql.Open("sqlite", database)
		l.Must(err)
		defer db.Close()
		l.until("the warehouse has shipped each order once", func() bool {
			var left, reserved int64
			err := db.QueryRowContext(l.ctx, "SELECT stock, (SELECT count(*) FROM reserved) FROM state").
				Scan(&left, &reserved)
			return err == nil && left == stock-l.turns("orders") && reserved == 0
		})
	}
}
