// Command audit holds a running network to Ferry's documented promises, from the outside.
//
// It is a ferry binary that also hosts the audit's escrow contract, with four more commands:
//
//	audit plan -dir DIR    write a network with both engines
//	audit run -dir DIR     drive that network once it is up, and judge what was heard
//	audit judge FILE       judge a kept history again
//	audit bucket -dir DIR  serve a directory as a bucket with versions, so that nodes let go of old blocks
//
// It and its packages use the public API, the client, contract and node packages and the command line.
// They import nothing else of the project, so a mistake in the product is not repeated here.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/harness/audit/drive"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
	"tidewater.example/ferry/harness/audit/judge"
	"tidewater.example/ferry/harness/audit/network"
	"tidewater.example/ferry/node"
)

var commands = map[string]func(context.Context, *flag.FlagSet, []string) error{
	"plan": plan, "run": run, "judge": rejudge, "bucket": serveBucket,
}

func main() {
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		node.Main(map[string]contract.Contract{escrow.Name: escrow.Contract()})
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := commands[os.Args[1]](ctx, flag.NewFlagSet(os.Args[1], flag.ExitOnError), os.Args[2:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func plan(ctx context.Context, flags *flag.FlagSet, args []string) error {
	var p network.Plan
	dir := flags.String("dir", "ferry-net", "where to write the network")
	flags.IntVar(&p.Sims, "sims", 2, "simulated ledgers; the last has small windows")
	flags.IntVar(&p.Comets, "comets", 1, "CometBFT ledgers, of four validators each")
	flags.IntVar(&p.Relays, "relays", 10, "relays")
	port := flags.Int("base-port", 7000, "the first port")
	nodes := flags.String("node-hosts", "127.0.0.1", "hosts for ledgers' nodes, dealt out in turn")
	gateways := flags.String("gateway-hosts", "127.0.0.1", "hosts for gateways, two to a ledger")
	relays := flags.String("relay-hosts", "127.0.0.1", "hosts for relays")
	flags.StringVar(&p.OwnHost, "own-host", "127.0.0.1", "the host that the audit will run on")
	flags.StringVar(&p.Archive,
		"archive", "", "a bucket, or a directory that all nodes share, for the CometBFT ledgers' old blocks")
	flags.IntVar(&p.Rotations, "rotations", 10, "sets of validators to make for each ledger, beside its first")
	if err := flags.Parse(args); err != nil {
		return err
	}
	p.NodeHosts, p.GatewayHosts, p.RelayHosts = strings.Split(*nodes, ","), strings.Split(*gateways, ","),
		strings.Split(*relays, ",")
	p.Port = func() int { *port++; return *port - 1 }
	_, err := network.Create(ctx, *dir, p)
	return err
}

func run(ctx context.Context, flags *flag.FlagSet, args []string) error {
	load := drive.Load{Progress: os.Stdout}
	dir := flags.String("dir", "ferry-net", "the network, with its tokens and admin keys")
	length := flags.Duration("for", time.Minute,
		"how long to start calls, unless SIGUSR1 comes first; every fault must be over by then")
	keep := flags.String("keep", "", "save the history in this `file`")
	flags.IntVar(&load.Stories, "stories", 50, "callers that begin on each ledger in a second")
	peaks := flags.String("peaks", "", "`ledgers` to take to their peak, one after another from the start")
	liars := flags.String("liars", "", "`nodes` that run the program auditliar, under a third of each ledger's")
	flags.DurationVar(&load.PeakFor, "peak-for", 30*time.Second, "the length of each peak")
	flags.IntVar(&load.HotRate, "hot", 5000, "calls a second on one pair at a peak")
	flags.IntVar(&load.SpreadRate, "spread", 1000, "calls a second on other pairs at a peak")
	flags.DurationVar(&load.RotateEvery, "rotate-every", 40*time.Second, "the mean time between a ledger's rotations")
	flags.DurationVar(&load.MaxSilence, "max-silence", 0,
		"fail if a ledger makes no block for this long: the longest fault, and time to recover")
	flags.Func("setback", "a clock that is over 30 s behind for 20 s or more, as `ledger,by,from,until`",
		func(text string) (err error) {
			load.Setback, err = parseSetback(text)
			return err
		})
	flags.DurationVar(&load.Settle, "settle", 2*time.Minute, "how long to wait for the last outcome")
	if err := flags.Parse(args); err != nil {
		return err
	}
	if load.Stories < 1 || load.Stories > 10_000 || load.HotRate < 0 || load.SpreadRate < 0 || load.RotateEvery <= 0 {
		return errors.New("-stories must be 1 to 10,000, -rotate-every must be positive, and no rate may be negative")
	}
	isComma := func(r rune) bool { return r == ',' }
	load.Peaks, load.Liars = strings.FieldsFunc(*peaks, isComma), strings.FieldsFunc(*liars, isComma)
	n, err := network.Open(*dir)
	if err != nil {
		return err
	}
	loading, stop := signal.NotifyContext(ctx, syscall.SIGUSR1)
	defer stop()
	h, err := drive.Run(ctx, n, load, func(*drive.Watch) {
		select {
		case <-loading.Done():
		case <-time.After(*length):
		}
	})
	if err != nil {
		return err
	}
	err = report(h)
	if *keep != "" {
		err = errors.Join(err, h.Write(*keep))
	}
	return err
}

func parseSetback(text string) (s history.Setback, err error) {
	fields := strings.Split(text, ",")
	if len(fields) != 4 {
		return s, errors.New("it takes a ledger and three durations")
	}
	s.Ledger = fields[0]
	for i, span := range []*time.Duration{&s.By, &s.From, &s.Until} {
		if *span, err = time.ParseDuration(fields[1+i]); err != nil {
			break
		}
	}
	return s, err
}

func rejudge(_ context.Context, _ *flag.FlagSet, args []string) error {
	if len(args) != 1 {
		return errors.New("judge takes one file, saved by run -keep")
	}
	h, err := history.Read(args[0])
	if err != nil {
		return err
	}
	return report(h)
}

func report(h *history.History) error {
	r := judge.Judge(h)
	fmt.Print(r)
	return r.Err()
}

func serveBucket(ctx context.Context, flags *flag.FlagSet, args []string) error {
	dir := flags.String("dir", "archive", "where to keep the objects")
	address := flags.String("listen", "127.0.0.1:9000", "the address, at which anyone may read and write")
	if err := flags.Parse(args); err != nil {
		return err
	}
	bucket, err := buckettest.Start(*dir, *address)
	if err != nil {
		return err
	}
	defer bucket.Close()
	fmt.Println(bucket.URL)
	<-ctx.Done()
	return nil
}
