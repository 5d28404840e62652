package testbed

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/ops/launch"
)

// uploadsPath is where a bucket's server tells its Uploads.
const uploadsPath = "/uploads"

// Uploads is what buckets have been asked since they started.
type Uploads struct {
	// Requests counts those of every kind, and UploadedBytes the content of those that put an object.
	Requests, UploadedBytes int64
	// Serving is the time that the requests took beyond their imitated delay.
	Serving time.Duration
}

// Plus adds two counts.
func (u Uploads) Plus(v Uploads) Uploads {
	return Uploads{u.Requests + v.Requests, u.UploadedBytes + v.UploadedBytes, u.Serving + v.Serving}
}

// uploads repeats the server's last answer if it gives none.
func (b *bucket) uploads() Uploads {
	client := http.Client{Timeout: samplePatience}
	response, err := client.Get("http://" + b.address + uploadsPath) //nolint:noctx // The client has a timeout.
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&b.counted)
	}
	return b.counted
}

// bucketGCPercent leaves about 64 MiB for garbage. The server keeps next to nothing, and would otherwise spend a third
// of its CPU on collecting after every few uploads, on cores that it shares with what is measured.
const bucketGCPercent = 1600

// BucketCommand is what the testbed runs for each bucket.
func BucketCommand() *cobra.Command {
	var delays map[string]string
	var megabytes float64
	command := &cobra.Command{
		Use:    "bucket DIR ADDRESS",
		Short:  "Serve a scenario's archives",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			debug.SetGCPercent(bucketGCPercent)
			front := &provider{delaysMS: map[string][2]float64{}, link: newLink(megabytes)}
			for prefix, text := range delays {
				var ms [2]float64
				if _, err := fmt.Sscanf(text, "%g:%g", &ms[0], &ms[1]); err != nil {
					return fmt.Errorf("--delay of %s: %w", prefix, err)
				}
				front.delaysMS[prefix] = ms
			}
			served, err := buckettest.StartBehind(args[0], args[1], front.before)
			if err != nil {
				return err
			}
			defer served.Close()
			served.MayPrune.Store(true)
			served.Expires.Store(true)
			launch.ReportReady("")
			<-command.Context().Done()
			return nil
		},
	}
	command.Flags().StringToStringVar(&delays, "delay", nil,
		"`PREFIX=LEAST:MOST` milliseconds by which each request under that prefix takes longer")
	command.Flags().Float64Var(&megabytes, "mb-s", 0, "the megabytes a second that all uploads share, or 0 for any")
	return command
}

// provider counts a bucket's requests, and has them take time.
type provider struct {
	delaysMS                 map[string][2]float64
	link                     *rate.Limiter
	requests, bytes, serving atomic.Int64
}

func (p *provider) before(bucket http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == uploadsPath {
			counted := Uploads{p.requests.Load(), p.bytes.Load(), time.Duration(p.serving.Load())}
			_ = json.NewEncoder(w).Encode(counted) // The asker may have gone.
			return
		}
		p.requests.Add(1)
		// An upload without TLS comes in signed chunks, which are longer than its content.
		size, err := strconv.ParseInt(r.Header.Get("X-Amz-Decoded-Content-Length"), 10, 64)
		if err != nil {
			size = max(r.ContentLength, 0)
		}
		p.bytes.Add(size)
		name := cmp.Or(strings.TrimPrefix(r.URL.Path, "/bucket/"), r.URL.Query().Get("prefix"))
		prefix, _, _ := strings.Cut(name, "/")
		ms := p.delaysMS[prefix]
		due := time.Now().Add(scenario.Seconds((ms[0] + (ms[1]-ms[0])*rand.Float64()) / 1000))
		time.Sleep(time.Until(due))
		r.Body = &upload{r.Body, p.link}
		bucket.ServeHTTP(w, r)
		p.serving.Add(int64(time.Since(due)))
	})
}

// linkBurstBytes is how far uploads may run ahead of a narrow link. It makes up for sleeps that end late.
const linkBurstBytes = 400_000

func newLink(megabytes float64) *rate.Limiter {
	return rate.NewLimiter(cmp.Or(rate.Limit(megabytes*1e6), rate.Inf), linkBurstBytes)
}

// upload is a request's body, which shares a link with all others.
type upload struct {
	io.ReadCloser
	link *rate.Limiter
}

func (u *upload) Read(into []byte) (int, error) {
	count, err := u.ReadCloser.Read(into[:min(len(into), linkBurstBytes)])
	time.Sleep(u.link.ReserveN(time.Now(), count).Delay())
	return count, err
}
