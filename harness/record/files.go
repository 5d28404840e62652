package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
)

const (
	manifestName = "record.json"
	// format changes with the layout of any saved struct. Tables are images of memory, which all
	// 64-bit little-endian machines lay out alike.
	format = 3
)

// manifest is written last, so a directory that has one holds a whole record.
type manifest struct {
	Format   int                `json:"format"`
	Services []contract.Address `json:"services"`
	Origins  []uint32           `json:"origins"`
	Ledgers  []*Ledger          `json:"ledgers"`
}

// Save writes the record into dir, which it creates if need be.
func (r *Record) Save(dir string) error {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	contents := manifest{Format: format, Services: r.Services, Ledgers: r.Ledgers}
	var group errgroup.Group
	group.Go(func() error { return writeTable(filepath.Join(dir, "pairs.bin"), r.Pairs) })
	for i, client := range r.Clients {
		contents.Origins = append(contents.Origins, client.Origin)
		var parts [][]Call
		for n, chunk := range *client.chunks.Load() {
			parts = append(parts, chunk.calls[:min(chunkCalls, int(client.Len())-n*chunkCalls)])
		}
		group.Go(func() error { return writeTable(tablePath(dir, "calls", i), parts...) })
	}
	for i, ledger := range r.Ledgers {
		group.Go(func() error {
			return errors.Join(
				writeTable(tablePath(dir, "blocks", i), ledger.Blocks),
				writeTable(tablePath(dir, "runs", i), ledger.Runs),
				writeTable(tablePath(dir, "verdicts", i), ledger.Verdicts),
				writeTable(tablePath(dir, "outcomes", i), ledger.Outcomes),
				writeTable(tablePath(dir, "arrivals", i), ledger.Arrivals),
				writeTable(tablePath(dir, "offers", i), ledger.Offers),
				writeTable(tablePath(dir, "commits", i), ledger.Commits),
				writeTable(tablePath(dir, "committers", i), ledger.Committers),
				writeTable(tablePath(dir, "ends", i), ledger.Ends))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	data, err := json.Marshal(contents)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, manifestName), data, 0o600)
}

// Load reads what Save wrote. Every pair and height in the record that it returns is in range.
func Load(dir string) (*Record, error) {
	r, err := load(dir)
	if err != nil {
		return nil, fmt.Errorf("read the record in %s: %w", dir, err)
	}
	return r, nil
}

func load(dir string) (*Record, error) {
	data, err := os.ReadFile(filepath.Join(dir, manifestName))
	if err != nil {
		return nil, err
	}
	var contents manifest
	if err := json.Unmarshal(data, &contents); err != nil {
		return nil, fmt.Errorf("%s: %w", manifestName, err)
	}
	if contents.Format != format {
		return nil, fmt.Errorf("it has format %d, and this version reads format %d", contents.Format, format)
	}
	r := New(nil)
	r.Services, r.Ledgers = contents.Services, contents.Ledgers
	for number, address := range r.Services {
		r.serviceNumbers[address] = uint32(number)
	}
	if err := readTable(filepath.Join(dir, "pairs.bin"), &r.Pairs); err != nil {
		return nil, err
	}
	for number, pair := range r.Pairs {
		if int(max(pair.From, pair.To)) >= len(r.Services) {
			return nil, fmt.Errorf("pair %d names an unknown service", number)
		}
		r.pairNumbers[app.TagOf(r.Pair(uint32(number)))] = uint32(number)
	}
	var group errgroup.Group
	for i, origin := range contents.Origins {
		client := r.AddClient(origin)
		group.Go(func() error { return client.load(tablePath(dir, "calls", i), len(r.Pairs)) })
	}
	for i, ledger := range r.Ledgers {
		group.Go(func() error { return ledger.load(dir, i, len(r.Pairs)) })
	}
	return r, group.Wait()
}

func (c *Client) load(path string, pairs int) error {
	var calls []Call
	if err := readTable(path, &calls); err != nil {
		return err
	}
	var open int64
	for i := range calls {
		if int(calls[i].Pair) >= pairs || max(calls[i].Spec.PayloadBytes, calls[i].Spec.ResultBytes) > app.MaxBytes {
			return fmt.Errorf("%s: call %d has an unknown pair or an impossible size", filepath.Base(path), i)
		}
		if !calls[i].Resolved() {
			open++
		}
	}
	var chunks []*chunk
	for start := 0; start < len(calls); start += chunkCalls {
		chunks = append(chunks, &chunk{calls: calls[start:min(start+chunkCalls, len(calls))]})
	}
	c.chunks.Store(&chunks)
	c.count.Store(uint32(len(calls)))
	c.open.Store(open)
	return nil
}

func (l *Ledger) load(dir string, position, pairs int) error {
	if l == nil {
		return fmt.Errorf("%s: ledger %d is null", manifestName, position)
	}
	err := errors.Join(
		readTable(tablePath(dir, "blocks", position), &l.Blocks),
		readTable(tablePath(dir, "runs", position), &l.Runs),
		readTable(tablePath(dir, "verdicts", position), &l.Verdicts),
		readTable(tablePath(dir, "outcomes", position), &l.Outcomes),
		readTable(tablePath(dir, "commits", position), &l.Commits),
		readTable(tablePath(dir, "ends", position), &l.Ends))
	// The records of earlier releases have no stall limits, and lack these tables.
	if l.StallLimitsMs != nil {
		err = errors.Join(err, readTable(tablePath(dir, "arrivals", position), &l.Arrivals),
			readTable(tablePath(dir, "offers", position), &l.Offers))
	}
	if l.Copies != nil {
		err = errors.Join(err, readTable(tablePath(dir, "committers", position), &l.Committers))
	}
	if err != nil {
		return err
	}
	sound := int(l.Horizon) <= len(l.Blocks) && (l.Copies == nil || len(l.Committers) == len(l.Commits))
	for _, run := range l.Runs {
		sound = sound && (int(run.Pair) < pairs || run.Pair == NoPair) && int(run.Height-1) < len(l.Blocks)
	}
	for _, verdicts := range [][]Verdict{l.Verdicts, l.Outcomes} {
		for _, verdict := range verdicts {
			sound = sound && int(verdict.Pair) < pairs && int(verdict.Height-1) < len(l.Blocks)
		}
	}
	for _, arrival := range l.Arrivals {
		sound = sound && int(arrival.Pair) < pairs && int(arrival.Height-1) < len(l.Blocks)
	}
	for _, offer := range l.Offers {
		sound = sound && (int(offer.Pair) < pairs || offer.Pair == NoPair)
	}
	for _, commit := range l.Commits {
		sound = sound && (int(commit.Pair) < pairs || commit.Pair == NoPair)
	}
	for _, end := range l.Ends {
		sound = sound && int(end.Pair) < pairs
	}
	if !sound {
		return fmt.Errorf("the tables of ledger %q name a pair or a block that is not there", l.Name)
	}
	return nil
}

func tablePath(dir, table string, position int) string {
	return filepath.Join(dir, fmt.Sprintf("%s-%d.bin", table, position))
}

func image[T any](rows []T) []byte {
	var row T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(rows))), len(rows)*int(unsafe.Sizeof(row)))
}

func writeTable[T any](path string, parts ...[]T) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	for _, part := range parts {
		if _, err := file.Write(image(part)); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	return file.Close()
}

func readTable[T any](path string, rows *[]T) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var row T
	rowBytes := int64(unsafe.Sizeof(row))
	if info.Size()%rowBytes != 0 {
		return fmt.Errorf("%s ends inside a row", filepath.Base(path))
	}
	*rows = make([]T, info.Size()/rowBytes)
	_, err = io.ReadFull(file, image(*rows))
	return err
}
