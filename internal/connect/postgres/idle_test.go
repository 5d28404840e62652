package postgres_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// cpuOf sums the time that some processes' threads have had on a core. It needs Linux.
func cpuOf(t testing.TB, pids ...string) (used time.Duration) {
	for _, pid := range pids {
		threads, _ := filepath.Glob("/proc/" + pid + "/task/*/schedstat") // The pattern is sound.
		for _, thread := range threads {
			var one time.Duration
			if _, err := fmt.Sscan(readFile(t, thread), &one); err != nil {
				t.Fatal(err)
			}
			used += one
		}
	}
	return used
}

// BenchmarkIdle gives the CPU of a connector that has had no work for a while, and of its sessions. It then times rows,
// each after a pause, from the start of the insert until the connector has read the row and made it durable.
func BenchmarkIdle(t *testing.B) {
	b := twoBanks(t, 750)[0]
	own := fmt.Sprint(b.connect().Pid())
	time.Sleep(31 * time.Second)
	sessions := strings.Split(b.show("SELECT pid FROM pg_stat_activity WHERE application_name ~ '^ferry '"), ", ")
	const watched = 20 * time.Second
	connector, database := cpuOf(t, own), cpuOf(t, sessions...)
	time.Sleep(watched)
	connector, database = cpuOf(t, own)-connector, cpuOf(t, sessions...)-database

	var waits []time.Duration
	for t.Loop() {
		b.exec("SELECT setval('ferry.flushes', 2)")
		began := time.Now()
		b.exec("INSERT INTO ferry.calls (source, destination) VALUES ('north/bank', 'south/echo')")
		for b.show("SELECT last_value FROM ferry.flushes") != "1" {
			b.Must(b.Ctx.Err())
		}
		waits = append(waits, time.Since(began))
		time.Sleep(2*time.Second + rand.N(time.Second))
	}
	slices.Sort(waits)
	t.ReportMetric(100*connector.Seconds()/watched.Seconds(), "connector-%")
	t.ReportMetric(100*database.Seconds()/watched.Seconds(), "sessions-%")
	t.ReportMetric(1000*waits[len(waits)/2].Seconds(), "median-ms")
	t.ReportMetric(1000*waits[len(waits)-1].Seconds(), "longest-ms")
}
