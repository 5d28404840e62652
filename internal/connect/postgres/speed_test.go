package postgres_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

var (
	speedLanes = flag.Int("lanes", lanes, "how many lanes the benchmarks use")
	blockMS    = flag.Int("block-ms", 40, "the benchmarks' time between blocks")
	perCommit  = flag.Int("per-commit", 1, "how many payments a benchmark's app makes in one transaction")
)

// server is what an operator would set for such a load. Every commit of the app waits for the disk.
var server = []string{"shared_buffers=2GB", "max_wal_size=8GB"}

// flood has 32 writers run a step as fast as they can, so many times in all.
func (b *bank) flood(count int, step func(*rand.Rand) error) {
	const writers = 32
	var writing sync.WaitGroup
	for writer := range writers {
		writing.Go(func() {
			random := rand.New(rand.NewPCG(rand.Uint64(), 0))
			for i := writer; i < count; i += writers {
				if err := step(random); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	writing.Wait()
}

func (b *bank) payFrom(random *rand.Rand, other string) error {
	// Accounts are locked in order.
	const pay = `SELECT bank.pay(own, $2, account, amount, lane)
		FROM unnest($1::text[], $3::text[], $4::bigint[], $5::integer[]) p (own, account, amount, lane)`
	var own, theirs []string
	var amounts, onLanes []int
	for range *perCommit {
		own, theirs = append(own, anyAccount(random)), append(theirs, anyAccount(random))
		amounts, onLanes = append(amounts, random.IntN(5)-2), append(onLanes, random.IntN(*speedLanes))
	}
	slices.Sort(own)
	_, err := b.db.Exec(b.Ctx, pay, own, other+"/bank", theirs, amounts, onLanes)
	return err
}

func both(banks [2]*bank, work func(b, other *bank)) time.Duration {
	began := time.Now()
	var working sync.WaitGroup
	for i, b := range banks {
		working.Go(func() { work(b, banks[1-i]) })
	}
	working.Wait()
	return time.Since(began)
}

// BenchmarkBothWays has each of two banks make N payments and serve the other's, through one connector. It times them
// from the first insert to the last outcome. Give N as -benchtime 200000x.
func BenchmarkBothWays(t *testing.B) {
	banks := twoBanks(t, *blockMS, server...)
	for _, b := range banks {
		b.connect()
	}
	n := 0
	for t.Loop() {
		n++
	}
	var inserting [2]time.Duration
	took := both(banks, func(b, other *bank) {
		began := time.Now()
		b.flood(n / *perCommit, func(random *rand.Rand) error { return b.payFrom(random, other.name) })
		inserting[slices.Index(banks[:], b)] = time.Since(began)
		b.becomes("SELECT sum(applied)::bigint FROM ferry.pairs", fmt.Sprint(2*n))
	})
	t.ReportMetric(float64(n)/took.Seconds(), "calls/s/way")
	t.ReportMetric(float64(n)/slices.Max(inserting[:]).Seconds(), "inserts/s")
	p := banks[0].Process("north.copy0")
	audit(banks, 2*n)
	banks[0].Must(p.Stop())
	cpu := p.State().UserTime() + p.State().SystemTime()
	t.ReportMetric(float64(cpu.Microseconds())/float64(2*n), "connector-us/call")
}

// BenchmarkBacklog is BenchmarkBothWays for rows that are all there when the connectors start, so that the app's own
// inserts take no part.
func BenchmarkBacklog(t *testing.B) {
	banks := twoBanks(t, *blockMS, server...)
	n := 0
	for t.Loop() {
		n++
	}
	for _, b := range banks {
		b.connect().Kill()
	}
	both(banks, func(b, other *bank) {
		b.flood(n / *perCommit, func(random *rand.Rand) error { return b.payFrom(random, other.name) })
	})
	took := both(banks, func(b, _ *bank) {
		b.start("copy0")
		b.becomes("SELECT sum(applied)::bigint FROM ferry.pairs", fmt.Sprint(2*n))
	})
	t.ReportMetric(float64(n)/took.Seconds(), "calls/s/way")
	audit(banks, 2*n)
}

// BenchmarkDatabaseAlone runs only the app's own statements of BenchmarkBothWays, with no connector and no ledger: it
// pays, reserves, commits and settles, each in a transaction. The first two wait for the disk, as they must.
func BenchmarkDatabaseAlone(t *testing.B) {
	banks := twoBanks(t, *blockMS, server...)
	n := 0
	for t.Loop() {
		n++
	}
	took := both(banks, func(b, other *bank) {
		b.exec("ALTER TABLE ferry.calls DISABLE TRIGGER post_call, DISABLE TRIGGER check_call, " +
			"ALTER source SET DEFAULT ''")
		const call = "(ferry.new_incoming('a from b lane 0', 1, $1, false, NULL, NULL))"
		const hasty = ", set_config('synchronous_commit', 'off', true)"
		b.flood(n, func(random *rand.Rand) error {
			var key string
			err := b.db.QueryRow(b.Ctx, "SELECT bank.pay($1, $2, $3, $4)", anyAccount(random), other.name+"/bank",
				anyAccount(random), random.IntN(5)-2).Scan(&key)
			payload := payment(0, anyAccount(random), random.IntN(5)-2).Payload
			for _, step := range []struct {
				statement string
				arg       any
			}{
				{"SELECT bank.reserve" + call, payload}, {"SELECT bank.commit" + call + hasty, payload},
				{"UPDATE ferry.calls SET outcome = 'executed' WHERE source = '' AND key = $1 RETURNING 1" + hasty, key},
			} {
				if err == nil {
					_, err = b.db.Exec(b.Ctx, step.statement, step.arg)
				}
			}
			return err
		})
	})
	t.ReportMetric(float64(n)/took.Seconds(), "calls/s/way")
}

// BenchmarkLoneCall times single payments from the app's insert until it hears of the outcome. In turn with those, it
// times the Go client's calls to a Go worker that does nothing, on ledgers of the same pace.
func BenchmarkLoneCall(t *testing.B) {
	banks := twoBanks(t, *blockMS, server...)
	north := banks[0]
	north.OK("admin", "service", "add", "south/plain", "worker", "--callers", "*")
	north.OK("admin", "token", "create", "south", "plain", "--services", "plain")
	worker, err := client.Open(north.Layout.File, "south", readFile(t, north.Layout.Token("south", "plain")))
	north.Must(err)
	defer worker.Close()
	go func() {
		// The calls below fail if this does.
		_ = worker.Work(north.Ctx, client.Worker{
			Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
				return make([]client.Vote, len(run.Offers)), nil
			},
			Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
		})
	}()
	north.connect()
	banks[1].connect()
	app, err := pgx.Connect(north.Ctx, north.server.Database())
	north.Must(err)
	defer app.Close(north.Ctx)
	_, err = app.Exec(north.Ctx, "LISTEN ferry_outcomes")
	north.Must(err)
	plain := north.Client("north")
	ways := [2]func() error{
		func() error {
			_, err := plain.Call(north.Ctx, client.Call{From: "echo", To: "south/plain"})
			return err
		},
		func() error {
			_, err := app.Exec(north.Ctx, "SELECT bank.pay('1', 'south/bank', '2', 1)")
			if err == nil {
				_, err = app.WaitForNotification(north.Ctx)
			}
			return err
		},
	}
	var waits [2][]time.Duration
	for t.Loop() {
		for i, way := range ways {
			time.Sleep(rand.N(time.Duration(*blockMS) * time.Millisecond)) // Calls fall anywhere between two blocks.
			began := time.Now()
			north.Must(way())
			waits[i] = append(waits[i], time.Since(began))
		}
	}
	for i, name := range []string{"client", "postgres"} {
		var sum time.Duration
		for _, wait := range waits[i] {
			sum += wait
		}
		slices.Sort(waits[i])
		t.ReportMetric(1000*sum.Seconds()/float64(len(waits[i])), name+"-mean-ms")
		t.ReportMetric(1000*waits[i][len(waits[i])*99/100].Seconds(), name+"-p99-ms")
	}
}
