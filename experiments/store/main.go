//go:build linux

// Command store compares the ledger's store with writing to Pebble at each block. README.md has the results.
package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/kv"
)

// design is a way to keep a ledger's blocks.
type design interface {
	begin() (kv.Store, error)
	seal() error
	// commit makes the oldest sealed block durable.
	commit(record *ledgerv1.Block) error
	close() error
}

var designs = map[string]func(dir string, disk vfs.FS) (design, error){"log": openLogged, "pebble": openEachBlock}

// logged is the store that the engines use.
type logged struct {
	*store.Store
	draft *store.Draft
}

func openLogged(dir string, disk vfs.FS) (design, error) {
	s, err := store.Open(dir, store.Options{FS: disk})
	return &logged{Store: s}, err
}

func (l *logged) begin() (kv.Store, error) { l.draft = l.Begin(); return l.draft, nil }
func (l *logged) seal() error              { l.draft.Seal(); return nil }
func (l *logged) close() error             { return l.Close() }

func (l *logged) commit(record *ledgerv1.Block) error {
	return errors.Join(l.Commit(record), l.Attest(record))
}

type shape struct{ blocks, calls, peers, pairs int }

func main() {
	var shape shape
	flag.IntVar(&shape.blocks, "blocks", 900, "blocks to record")
	flag.IntVar(&shape.calls, "calls", 833, "calls that the ledger sends in each block; it executes as many")
	flag.IntVar(&shape.peers, "peers", 59, "other ledgers")
	flag.IntVar(&shape.pairs, "pairs", 3333, "pairs in each direction")
	profile := flag.String("cpuprofile", "", "write a CPU profile to this file")
	flag.Parse()
	if err := run(flag.Arg(0), shape, *profile); err != nil {
		log.Fatal(err)
	}
}

func run(mode string, shape shape, profile string) error {
	if profile != "" {
		file, err := os.Create(profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	switch open := designs[mode]; {
	case mode == "record":
		return record(os.Stdout, shape)
	case open != nil:
		return measure(open, shape.calls)
	default:
		return errors.New("usage: store [flags] record > TRACE, then store [-calls N] log|pebble < TRACE")
	}
}

func measure(open func(string, vfs.FS) (design, error), callsPerBlock int) error {
	dir, err := os.MkdirTemp("", "ferry-store")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	d, err := open(dir, vfs.Default)
	if err != nil {
		return err
	}
	commits, err := replay(bufio.NewReader(os.Stdin), d)
	if err := errors.Join(err, d.close()); err != nil {
		return err
	}
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return err
	}
	start := time.Now()
	if d, err = open(dir, vfs.Default); err != nil {
		return err
	}
	restart := time.Since(start)

	calls := float64(callsPerBlock * len(commits))
	slices.Sort(commits)
	fmt.Printf("%.0f calls: %.1f µs user + %.1f µs system and %.0f bytes written a call; commit p50 %v, max %v; "+
		"peak %d MiB; restart %v\n",
		calls, float64(usage.Utime.Nano())/1e3/calls, float64(usage.Stime.Nano())/1e3/calls,
		float64(usage.Oublock)*512/calls,
		commits[len(commits)/2].Round(100*time.Microsecond), commits[len(commits)-1].Round(time.Millisecond),
		usage.Maxrss>>10, restart.Round(time.Millisecond))
	return d.close()
}

// replay runs a trace with two blocks unfinalized, and returns how long each commit took.
func replay(trace io.Reader, d design) (commits []time.Duration, err error) {
	var unfinalized []*ledgerv1.Block
	var ops []byte
	for height := uint64(1); ; height++ {
		var length uint64
		if err := binary.Read(trace, binary.BigEndian, &length); errors.Is(err, io.EOF) && len(commits) > 0 {
			return commits, nil
		} else if err != nil {
			return nil, err
		}
		ops = slices.Grow(ops[:0], int(length))[:length]
		if _, err := io.ReadFull(trace, ops); err != nil {
			return nil, err
		}
		state, err := d.begin()
		if err != nil {
			return nil, err
		}
		unfinalized = append(unfinalized, &ledgerv1.Block{Height: height, Outcomes: apply(ops, state)})
		if err := d.seal(); err != nil {
			return nil, err
		}
		if len(unfinalized) > 2 {
			start := time.Now()
			if err := d.commit(unfinalized[0]); err != nil {
				return nil, err
			}
			commits, unfinalized = append(commits, time.Since(start)), slices.Delete(unfinalized, 0, 1)
		}
	}
}

func apply(ops []byte, state kv.Store) (events []byte) {
	for r := codec.NewReader(ops); r.Len() > 0; {
		switch op, first := r.Byte(), r.Bytes(); op {
		case opGet:
			state.Get(first)
		case opSet:
			state.Set(first, slices.Clone(r.Bytes()))
		case opDelete:
			state.Delete(first)
		case opEvents:
			events = append(events, first...)
		}
	}
	return events
}
