package load

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
)

// readersAtOnce is for each ledger's calls.
const readersAtOnce = 4

// A document is uploaded when its call falls due, so the call's latency includes the upload.
type document struct {
	size int64
	// attachment is set before the call enters Driver.uploaded.
	attachment *client.Attachment
}

// noise is a call's document, which is made as it is read.
type noise app.ID

func (n noise) ReadAt(p []byte, offset int64) (int, error) {
	const page = 4 << 10
	buffer := make([]byte, 0, page+8)
	for rest := p; len(rest) > 0; {
		copied := copy(rest, app.AppendResult(buffer, app.ID(n), uint32(offset/page), page)[offset%page:])
		rest, offset = rest[copied:], offset+int64(copied)
	}
	return len(p), nil
}

func (d *Driver) content(number uint32) *io.SectionReader {
	return io.NewSectionReader(noise(d.id(number)), 0, d.documents[number].size)
}

func (d *Driver) upload(ctx context.Context) {
	select {
	case <-d.started:
	case <-ctx.Done():
		return
	}
	var uploads sync.WaitGroup
	defer uploads.Wait()
	for _, number := range slices.Sorted(maps.Keys(d.documents)) {
		call := d.Calls.Call(number)
		if !sleep(ctx, time.Until(time.UnixMicro(call.ScheduledUs))) {
			return
		}
		service := d.Plan.Services[d.Plan.Pairs[call.Pair].FromService].Name
		uploads.Go(func() {
			for ctx.Err() == nil {
				attachment, err := d.keys.maker.Upload(ctx,
					client.Document{Service: service, Content: d.content(number)})
				if err == nil {
					d.documents[number].attachment = attachment
					d.uploaded.push(number, 0)
					return
				}
				if sleep(ctx, unknownDelay) {
					d.counts.lastError.Store(&err)
				}
			}
		})
	}
}

// ReadBack fails unless each executed call's document is whole at its destination, where that ledger's driver is among
// those given. It returns how many it has read. Call it once Run has returned.
func ReadBack(ctx context.Context, drivers []*Driver) (count int, _ error) {
	if !slices.ContainsFunc(drivers, func(d *Driver) bool { return len(d.documents) > 0 }) {
		return 0, nil
	}
	readers := map[int]*client.Client{}
	for _, d := range drivers {
		reader, err := client.New(client.Config{Gateways: d.Gateways, Token: d.Token})
		if err != nil {
			return 0, err
		}
		defer reader.Close()
		readers[d.Ledger] = reader
	}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(readersAtOnce * len(drivers))
	for _, d := range drivers {
		for number := range d.documents {
			call := d.Calls.Call(number)
			pair := d.Plan.Pairs[call.Pair]
			if reader := readers[int(pair.To)]; reader != nil && call.HeardUs != 0 && call.Reason == contract.Executed {
				count++
				reading.Go(func() error {
					return d.readBack(ctx, reader, d.Plan.Services[pair.ToService].Name,
						number)
				})
			}
		}
	}
	return count, reading.Wait()
}

func (d *Driver) readBack(ctx context.Context, reader *client.Client, service string, number uint32) error {
	got, want, id := crc32.NewIEEE(), crc32.NewIEEE(), d.documents[number].attachment.Id
	_, _ = io.Copy(want, d.content(number)) // Neither side can fail.
	_, err := reader.Download(ctx, service, id, got)
	if err == nil && got.Sum32() != want.Sum32() {
		err = errors.New("it has other bytes than were sent")
	}
	if err != nil {
		return fmt.Errorf("a call from %s was executed with document %s, but: %w", d.Plan.Ledgers[d.Ledger].Name, id,
			err)
	}
	return nil
}
