package documents_test

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/miniotest"
	"tidewater.example/ferry/internal/wire/limit"
)

// repeating is a long document that takes no memory. Its salt makes each upload new to the stores.
type repeating []byte

func (r repeating) ReadAt(into []byte, offset int64) (n int, _ error) {
	for n < len(into) {
		n += copy(into[n:], r[(offset+int64(n))%int64(len(r)):])
	}
	return n, nil
}

var peakPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

// peaks has the most memory that each process has had, in MiB. It is empty where there is no /proc.
func (w *world) peaks() map[string]float64 {
	peaks := map[string]float64{}
	for _, p := range w.Group.Processes() {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Pid()))
		if found := peakPattern.FindSubmatch(status); found != nil {
			kib, _ := strconv.ParseFloat(string(found[1]), 64)
			peaks[p.Name] = kib / 1024
		}
	}
	return peaks
}

// BenchmarkLargest moves a document of 1 GiB from an app, through both members' stores, to another app.
func BenchmarkLargest(b *testing.B) {
	for _, store := range []string{"directory", "bucket"} {
		b.Run(store, func(b *testing.B) {
			w := start(b, func(port, customs *member) {
				if store == "bucket" {
					port.Documents, _ = miniotest.Start(b, b.TempDir(), bucketUser, bucketPassword)
					customs.Documents = port.Documents
				}
			})
			w.send("warm", random(1))
			before, took := w.peaks(), map[string]time.Duration{}
			timed := func(step string, run func()) {
				began := time.Now()
				run()
				took[step] += time.Since(began)
			}
			for b.Loop() {
				var attachment *client.Attachment
				timed("upload", func() {
					var err error
					attachment, err = w.port.Upload(w.Ctx, client.Document{
						Service: "echo", Content: io.NewSectionReader(repeating(random(mib+1)), 0, limit.DocumentBytes),
					})
					w.Must(err)
				})
				timed("call", func() {
					w.expectEnd(client.Call{From: "echo", To: "customs/echo",
						Attachments: []*client.Attachment{attachment}}, 0, "")
				})
				timed("download", func() {
					_, err := w.customs.Download(w.Ctx, "echo", attachment.Id, io.Discard)
					w.Must(err)
				})
			}
			for step, all := range took {
				b.ReportMetric(float64(b.N)*limit.DocumentBytes/1e6/all.Seconds(), step+"-MB/s")
			}
			most := 0.0
			for name, peak := range w.peaks() {
				most = max(most, peak-before[name])
				b.Logf("%s grew by %.0f MiB", name, peak-before[name])
			}
			b.ReportMetric(most, "most-MiB-added")
		})
	}
}
