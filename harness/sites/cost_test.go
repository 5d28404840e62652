package sites_test

import (
	"flag"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/storage/catalog"
)

var costFor = flag.Duration("cost", 0, "measure what the archive and off-site blocks cost, under load for so long")

// farBucket puts a bucket further away, and counts the bytes that are put in it.
func farBucket(t *testing.T, bucket string, delay time.Duration, put *atomic.Int64) string {
	near, _ := url.Parse(bucket) // startMinIO has made it
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: near.Scheme, Host: near.Host})
	proxy.Transport, proxy.ErrorHandler = &http.Transport{MaxIdleConnsPerHost: 64},
		func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(delay)
		put.Add(max(r.ContentLength, 0))
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL + near.Path
}

func TestWhatOffSiteBlocksCost(t *testing.T) {
	if *costFor == 0 {
		t.Skip("this is a measurement, which -cost turns on")
	}
	for _, c := range []struct {
		name             string
		archive, offSite bool
		delay            time.Duration
	}{
		{"no archive", false, false, 0}, {"archive", true, false, 0}, {"off-site", true, true, 0},
		{"off-site and 30 ms away", true, true, 30 * time.Millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			var put atomic.Int64
			near, _ := startMinIO(t)
			bucket := farBucket(t, near, c.delay, &put)
			w := start(t, func(port *netfile.LedgerPlan) {
				if port.OffSite = c.offSite; c.archive {
					port.Archive = bucket
				}
			})
			// Until its first span is whole, a ledger with an archive makes blocks at its pace, and saves no slot.
			w.Until("the ledger is idle", func() bool { return !c.archive || w.height() > catalog.SpanBlocks })
			time.Sleep(time.Second)
			var lone []time.Duration
			for caller := w.Client("port"); len(lone) < 15; time.Sleep(330 * time.Millisecond) {
				began := time.Now()
				_, err := caller.Call(w.Ctx, client.Call{From: "echo", To: "bank/echo"})
				w.Must(err)
				lone = append(lone, time.Since(began))
			}
			slices.Sort(lone)
			cpu := func() (seconds float64) {
				for _, node := range w.Network.Ledger("port").Nodes {
					seconds += w.Metric(node.Name, "process_cpu_seconds_total")
				}
				return seconds
			}
			f := w.flow("port", "bank", *burst)
			f.moves(*burst)
			before, spent, sent := f.count.Load(), cpu(), put.Load()
			time.Sleep(*costFor)
			calls := float64(f.count.Load() - before)
			t.Logf("%s: lone call %.1f ms; %.0f calls/s, each with %.1f µs of the nodes' CPU and %.0f bytes put",
				c.name, lone[len(lone)/2].Seconds()*1e3, calls/costFor.Seconds(), (cpu()-spent)*1e6/calls,
				float64(put.Load()-sent)/calls)
			f.stop()
		})
	}
}
