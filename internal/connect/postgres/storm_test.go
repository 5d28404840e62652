package postgres_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/wake"
)

var (
	payments = flag.Int("payments", 4000, "how many payments the storm makes, a multiple of 32")
	seed     = flag.Uint64("seed", 0, "the seed of the storm, or 0 for a new one")
)

const (
	accountsEach, opening = 10_000, 20_000
	lanes                 = 8
	// Each clerk numbers its payments, and has the lane of its own number.
	clerks, tellers = 16, 4
)

// twoBanks runs north and south with many accounts.
func twoBanks(t testing.TB, blockMS int, settings ...string) [2]*bank {
	plans := []netfile.LedgerPlan{ledger("north"), ledger("south")}
	for i := range plans {
		plans[i].GatewayCount, plans[i].BlockMS = 2, blockMS
	}
	n := testnet.Start(t, plans...)
	patience := 5*time.Minute + time.Duration(*payments)*time.Second/300
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	t.Cleanup(cancel)
	n.Ctx = ctx
	banks := [2]*bank{open(n, "north", settings...), open(n, "south", settings...)}
	for _, b := range banks {
		b.exec("INSERT INTO bank.accounts SELECT n, $1 FROM generate_series(0, $2 - 1) n", opening, accountsEach)
		b.exec(`CREATE TABLE made (clerk integer, number integer, key text COLLATE "C", PRIMARY KEY (clerk, number));
			CREATE TABLE cash (name text, cents bigint)`)
	}
	return banks
}

// anyAccount draws a few accounts far more often than the rest.
func anyAccount(random *rand.Rand) string {
	u := random.Float64()
	return fmt.Sprint(int(u * u * u * accountsEach))
}

func hasCode(err error, code string) bool {
	refused, ok := errors.AsType[*pgconn.PgError](err)
	return ok && refused.Code == code
}

// A clerk spreads its payments over some time at least. It repeats each number until that is known to be committed.
func (b *bank) clerk(random *rand.Rand, clerk int, other string, count int, least time.Duration) {
	const pay = "INSERT INTO made SELECT $1::integer, $2::integer, bank.pay($3, $4, $5, $6, $7)"
	began := time.Now()
	for number := range count {
		time.Sleep(time.Until(began.Add(least * time.Duration(number) / time.Duration(count))))
		for pause := connect.Pauses(); b.Ctx.Err() == nil; {
			_, err := b.db.Exec(b.Ctx, pay, clerk, number, anyAccount(random), other+"/bank", anyAccount(random),
				random.IntN(10_001)-5000, clerk%lanes)
			if err == nil || hasCode(err, "23505") {
				break
			} else if !hasCode(err, "23514") {
				pause.Wait(b.Ctx)
			}
		}
	}
}

// A teller pays cash in and out, and half of the time takes all that the account's check allows.
func (b *bank) teller(ctx context.Context, random *rand.Rand) {
	const serve = `WITH amount AS (
			SELECT CASE WHEN $2 < 0 THEN held - cents ELSE 4 * $2 END AS cents FROM bank.accounts WHERE name = $1),
		moved AS (UPDATE bank.accounts a SET cents = a.cents + amount.cents FROM amount
			WHERE name = $1 RETURNING amount.cents)
		INSERT INTO cash SELECT $1, cents FROM moved`
	for wake.Sleep(ctx, 5*time.Millisecond) {
		// The table cash has those that count.
		_, _ = b.db.Exec(b.Ctx, serve, anyAccount(random), random.IntN(20_001)-10_000)
	}
}

// storm kills or pauses one of a bank's processes after another, and leaves them all running.
func (b *bank) storm(ctx context.Context, random *rand.Rand, between time.Duration, faults map[string]int) {
	victims := []string{"database", "copy0", "gateway0", "copy1", "gateway1"}
	for round := 0; round < 2*len(victims) || ctx.Err() == nil; round++ {
		time.Sleep(time.Duration(random.Int64N(int64(between))))
		victim, kill := victims[round%len(victims)], round%2 == 0
		name, length := b.name+"."+victim, time.Duration(random.Int64N(int64(between)))
		faults[victim+map[bool]string{true: "-killed", false: "-paused"}[kill]]++
		switch {
		case victim == "database" && kill:
			b.server.Kill()
			b.server.Start()
		case victim == "database":
			b.server.Signal(syscall.SIGSTOP)
			time.Sleep(length)
			b.server.Signal(syscall.SIGCONT)
		case kill:
			b.Process(name).Kill()
			time.Sleep(length)
			b.Revive(name)
		default:
			b.Pause(b.Process(name))
			time.Sleep(length)
			b.Must(b.Process(name).Signal(syscall.SIGCONT))
		}
	}
}

func TestPaymentsBalanceThroughKillsAndPauses(t *testing.T) {
	t.Parallel()
	if *seed == 0 {
		*seed = rand.Uint64()
	}
	t.Logf("-seed %d", *seed)
	var streams atomic.Uint64
	random := func() *rand.Rand { return rand.New(rand.NewPCG(*seed, streams.Add(1))) }
	banks := twoBanks(t, 40, "max_wal_size=512MB")
	between := min(time.Second+time.Duration(*payments)*time.Second/100_000, 5*time.Second)
	busy, calm := context.WithCancel(t.Context())
	defer calm()
	var paying, others sync.WaitGroup
	faults := [2]map[string]int{{}, {}}
	for i, b := range banks {
		b.connect()
		b.start("copy1")
		for clerk := range clerks {
			r := random()
			paying.Go(func() { b.clerk(r, clerk, banks[1-i].name, *payments/2/clerks, 10*between) })
		}
		for range tellers {
			r := random()
			others.Go(func() { b.teller(busy, r) })
		}
		r := random()
		others.Go(func() { b.storm(busy, r, between, faults[i]) })
	}
	paying.Wait()
	calm()
	others.Wait()
	t.Logf("north's faults: %v\nsouth's faults: %v", faults[0], faults[1])
	audit(banks, *payments)
}

// audit waits for every call to end, and checks each account against the other bank's records and the ledgers.
func audit(banks [2]*bank, calls int) {
	for _, b := range banks {
		b.becomes("SELECT count(*) FROM (SELECT FROM ferry.outbox LIMIT 1) one", "0")
		b.becomes(unended, "0")
	}
	for i, b := range banks {
		other := banks[1-i]
		b.becomes("SELECT count(*) FROM ferry.incoming", "0")
		b.becomes(problems, "")
		b.Logf("%s: %s", b.name, b.show("SELECT outcome, reason, count(*) FROM ferry.calls GROUP BY 1, 2"))
		b.is("SELECT count(*) FROM ferry.calls", fmt.Sprint(calls/2))
		b.is("SELECT count(*) > count(reason) * 2 FROM ferry.calls", "true")
		b.is(`SELECT count(*) FROM (SELECT index < lag(index) OVER (PARTITION BY clerk ORDER BY number) AS overtook
			FROM made JOIN ferry.calls USING (key)) calls WHERE overtook`, "0")
		for lane := range uint32(max(lanes, *speedLanes)) {
			ends, err := b.Client(b.name).Pairs(b.Ctx,
				&ferryv1.Pair{From: b.name + "/bank", To: other.name + "/bank", Lane: lane})
			b.Must(err)
			b.is(fmt.Sprintf("SELECT count(*), count(DISTINCT index) FROM ferry.calls WHERE lane = %d", lane),
				fmt.Sprint(ends[0].Outbound, ends[0].Outbound))
		}
		const moved = `SELECT payload ->> '%s', %d * sum((payload ->> 'amount')::bigint)::bigint FROM ferry.calls
			WHERE outcome = 'executed' GROUP BY 1`
		owed := map[string]int64{}
		b.add(owed, fmt.Sprintf("SELECT name, %d - cents FROM bank.accounts", opening))
		b.add(owed, "SELECT name, cents FROM cash")
		b.add(owed, fmt.Sprintf(moved, "from", -1))
		other.add(owed, fmt.Sprintf(moved, "account", 1))
		for name, cents := range owed {
			if cents != 0 {
				b.Fatalf("account %s of %s is short of %d cents", name, b.name, cents)
			}
		}
		b.is("SELECT count(*), sum(held)::bigint FROM bank.accounts", fmt.Sprint(len(owed), 0))
	}
}

func (b *bank) add(sums map[string]int64, query string) {
	var name string
	var cents int64
	rows, _ := b.db.Query(b.Ctx, query)
	_, err := pgx.ForEachRow(rows, []any{&name, &cents}, func() error { sums[name] += cents; return nil })
	b.Must(err)
}
