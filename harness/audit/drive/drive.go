// Package drive plays callers, workers, admins, guests, a lying relay and a forgetful ledger against a
// network that is up, through its public APIs and command line, and writes down all that they send and hear.
package drive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	ferry "tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
	"tidewater.example/ferry/harness/audit/network"
	"tidewater.example/ferry/harness/audit/wire"
)

// Load is how hard to drive a network.
type Load struct {
	// Stories is how many callers begin on each ledger in a second.
	Stories int
	// Peaks names ledgers that in turn, each for PeakFor, also send HotRate calls a second on one
	// pair and SpreadRate over others.
	Peaks               []string
	PeakFor             time.Duration
	HotRate, SpreadRate int
	// RotateEvery is the mean time between a ledger's planned rotations.
	RotateEvery time.Duration
	// Liars names the nodes that run the program auditliar.
	Liars []string
	// MaxSilence and Setback are passed on to the judge.
	MaxSilence time.Duration
	Setback    history.Setback
	// Settle bounds each of the set-up, the wait for the last outcome, and the last reading.
	Settle time.Duration
	// Progress gets a line every five seconds.
	Progress io.Writer
}

type driver struct {
	Load
	network  *network.Network
	ledgers  []*ledger
	amnesiac amnesiac
	began    time.Time

	mutex      sync.Mutex
	transports []*http.Transport
	history    history.History
	pairs      []escrow.Pair // every pair that an outcome has named
	known      map[escrow.Pair]bool
}

type ledger struct {
	*driver
	network.Ledger
	gateways []*gateway
	nodes    []*node // without the liars
	liars    []liar
	record   *history.Ledger
	excerpts []excerpt
	// clients each begin at another gateway.
	clients []*ferry.Client
	// sent is a recent delivery from the ledger, which the rogue has kept.
	sent atomic.Pointer[wire.Delivery]
	// What the live readers have heard so far.
	height, outcomes atomic.Uint64
	// rotating is held until a rotation is known to be made. Another would retire its keys, and so refuse its repeat.
	rotating sync.Mutex
}

// Run audits the network. It starts the load, calls during, and when that returns waits for every
// call to settle and reads each ledger again. The network must be whole again by then.
func Run(ctx context.Context, n *network.Network, load Load, during func(*Watch)) (*history.History, error) {
	d := &driver{Load: load, network: n, began: time.Now(), known: map[escrow.Pair]bool{}}
	if err := d.connect(); err != nil {
		return nil, err
	}
	defer d.disconnect()
	if err := d.prepare(ctx); err != nil {
		return nil, err
	}

	var readers, callers sync.WaitGroup
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	calling, abandonCalls := context.WithCancel(ctx)
	defer abandonCalls()
	starting, stopStarting := context.WithCancel(ctx)
	defer stopStarting()
	readers.Go(func() { d.report(reading) })
	for _, l := range d.ledgers {
		l.watch(reading, &readers)
		readers.Go(func() { l.work(reading) })
		readers.Go(func() { l.deceive(reading) })
		readers.Go(func() { l.eavesdrop(reading) })
		readers.Go(func() { l.browse(reading) })
		readers.Go(func() { l.followTill(reading) })
		for i := range l.record.Stores {
			readers.Go(func() { l.keepShop(reading, l.clients[i], &l.record.Stores[i]) })
		}
		for _, liar := range l.liars {
			readers.Go(func() { l.incite(reading, liar) })
		}
		l.call(calling, starting, &callers)
	}
	callers.Go(func() { d.unfinished("freezing and thawing the amnesiac", d.amnesiac.freezes(calling, starting)) })
	callers.Go(func() { d.unfinished("receiving guests", d.ledgers[len(d.ledgers)-1].receive(calling, starting)) })
	during(&Watch{d})
	stopStarting()

	defer time.AfterFunc(load.Settle, abandonCalls).Stop()
	callers.Wait()
	d.unfinished("waiting for every outcome", d.settle(calling))
	stopReading()
	readers.Wait()

	last, cancel := context.WithTimeout(ctx, load.Settle)
	defer cancel()
	settled := d.now()
	for _, l := range d.ledgers {
		readers.Go(func() { l.rereadAll(last) })
	}
	readers.Wait()
	reread := d.now()
	for _, l := range d.ledgers {
		readers.Go(func() { l.recheck(last) })
		readers.Go(func() { l.unfinished("listing the calls of "+l.Name, l.list(last)) })
		readers.Go(func() { l.unfinished("reading each node of "+l.Name, l.compareNodes(last)) })
		readers.Go(func() { l.unfinished("proving outcomes of "+l.Name, l.prove(last)) })
		readers.Go(func() { l.unfinished("probing "+l.Name, l.probe(last)) })
		readers.Go(func() { l.probeLinks(last) })
		readers.Go(func() { l.unfinished("waiting for "+l.Name+" to prune", l.probePruning(last)) })
	}
	readers.Wait()
	fmt.Fprintf(d.Progress, "the last reading took %.0f s of %.0f, and its books and streams %.0f\n",
		(d.now() - settled).Seconds(), load.Settle.Seconds(), (reread - settled).Seconds())
	return &d.history, ctx.Err()
}

func (d *driver) connect() (err error) {
	d.history.MaxSilence, d.history.Setback, d.history.Ledgers = d.MaxSilence, d.Setback, map[string]*history.Ledger{}
	if d.amnesiac.ledger, err = d.open(d.network.Own(), d.network.Amnesiac); err != nil {
		return err
	}
	for _, entry := range d.network.Ledgers {
		l, err := d.open(d.network, entry)
		if err != nil {
			return err
		}
		if err := errors.Join(l.setLiarsApart(), l.readAdminKey(), l.openClients()); err != nil {
			return err
		}
		d.ledgers = append(d.ledgers, l)
		d.history.Ledgers[l.Name] = l.record
	}
	for _, name := range d.Liars {
		named := func(who liar) bool { return who.Name == name }
		if !slices.ContainsFunc(d.ledgers, func(l *ledger) bool { return slices.ContainsFunc(l.liars, named) }) {
			return fmt.Errorf("the network has no node %q to lie", name)
		}
	}
	for _, name := range d.Peaks {
		if d.history.Ledgers[name] == nil {
			return fmt.Errorf("the network has no ledger %q to take to its peak", name)
		}
	}
	return nil
}

// open makes clients of a ledger, with the secrets in a directory.
func (d *driver) open(dir *network.Network, entry network.Ledger) (*ledger, error) {
	token, tokenErr := dir.Token(entry.Name)
	rogue, rogueErr := d.network.Own().Key("processes", network.Rogue, "identity.key")
	if err := errors.Join(tokenErr, rogueErr); err != nil {
		return nil, err
	}
	l := &ledger{driver: d, Ledger: entry, record: &history.Ledger{Terms: entry.Terms, BlockSteps: entry.BlockSteps}}
	for _, process := range entry.Gateways {
		l.gateways = append(l.gateways, d.dial(process, token))
	}
	for _, process := range entry.Nodes {
		l.nodes = append(l.nodes, &node{Process: process, rogue: d.as(rogue, process)})
	}
	return l, nil
}

func (d *driver) disconnect() {
	for _, l := range d.ledgers {
		for _, c := range l.clients {
			c.Close()
		}
	}
	for _, transport := range d.transports {
		transport.CloseIdleConnections()
	}
}

// prepare waits for every ledger, and makes sure that it is unused.
func (d *driver) prepare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, d.Settle)
	defer cancel()
	return each(d.ledgers, func(l *ledger) error { return l.prepare(ctx) })
}

func (l *ledger) prepare(ctx context.Context) error {
	var calls uint64
	if err := insist(ctx, func() (err error) { calls, err = l.calls(ctx); return err }); err != nil {
		return fmt.Errorf("%s does not answer: %w", l.Name, err)
	}
	if calls > 0 {
		return fmt.Errorf("%s has carried calls before; plan and start a new network", l.Name)
	}
	return nil
}

// settle waits until every saved call's outcome has been heard. A handler's call may be on a ledger
// that was counted before its parent's outcome came, so the totals must also stand still.
func (d *driver) settle(ctx context.Context) error {
	var before uint64
	return insist(ctx, func() error {
		var total uint64
		for _, l := range d.ledgers {
			heard := l.outcomes.Load()
			saved, err := l.calls(ctx)
			if err != nil {
				return err
			}
			if saved != heard {
				return fmt.Errorf("%s saved %d calls and reported %d outcomes", l.Name, saved, heard)
			}
			total += saved
		}
		if total != before {
			before = total
			pause(ctx, time.Second)
			return errors.New("calls are still being made")
		}
		return nil
	})
}

func (d *driver) report(ctx context.Context) {
	before := make([]uint64, len(d.ledgers))
	for pause(ctx, 5*time.Second) {
		line := fmt.Sprintf("%s %4.0fs", time.Now().Format(time.TimeOnly), d.now().Seconds())
		for i, l := range d.ledgers {
			outcomes := l.outcomes.Load()
			line += fmt.Sprintf("  %s #%d %d/s", l.Name, l.height.Load(), (outcomes-before[i])/5)
			before[i] = outcomes
		}
		fmt.Fprintln(d.Progress, line)
	}
}

// Watch lets the author of faults wait on what the audit hears.
type Watch struct{ driver *driver }

// Blocks waits until a ledger is heard to finalize count more blocks.
func (w *Watch) Blocks(ctx context.Context, name string, count uint64) error {
	return w.ledger(name).blocks(ctx, count)
}

// Rotate hands a ledger to new validators, between the load's own rotations.
func (w *Watch) Rotate(ctx context.Context, name string) error {
	l := w.ledger(name)
	l.rotating.Lock()
	defer l.rotating.Unlock()
	return l.network.Ferry(ctx, "admin", "rotate", name)
}

// Relayless notes that no relay runs, until over is called.
func (w *Watch) Relayless() (over func()) {
	d := w.driver
	from := d.now()
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.history.Relayless = append(d.history.Relayless, history.Span{From: from, To: d.now()})
	}
}

// Answers waits until a node of a ledger answers from the last block heard so far, or a later one.
func (w *Watch) Answers(ctx context.Context, ledger, name string) error {
	l := w.ledger(ledger)
	n, heard := l.nodes[slices.IndexFunc(l.nodes, func(n *node) bool { return n.Name == name })], l.height.Load()
	return insist(ctx, func() error {
		info, err := within(ctx, n.rogue.Info, &ledgerv1.InfoRequest{})
		if err == nil && info.Height < heard {
			return fmt.Errorf("it answers from block %d, behind %d", info.Height, heard)
		}
		return err
	})
}

// Sketch returns the history so far, while the load goes on. Its calls may be open and its parts of different moments,
// so it shows what has taken place and not whether that was right.
func (w *Watch) Sketch(ctx context.Context) *history.History {
	d := w.driver
	d.mutex.Lock()
	sketch := d.history // Its lists only grow.
	d.mutex.Unlock()
	sketch.Ledgers = map[string]*history.Ledger{}
	var readers sync.WaitGroup
	for _, l := range d.ledgers {
		record := &history.Ledger{Terms: l.Terms}
		sketch.Ledgers[l.Name] = record
		readers.Go(func() {
			l.reread(ctx, &record.Final, l.height.Load)
			record.Live = record.Final
		})
	}
	readers.Wait()
	return &sketch
}

func (w *Watch) ledger(name string) *ledger {
	return w.driver.ledgers[slices.IndexFunc(w.driver.ledgers, func(l *ledger) bool { return l.Name == name })]
}

func (l *ledger) blocks(ctx context.Context, count uint64) error {
	goal := l.height.Load() + count
	return insist(ctx, func() error {
		if height := l.height.Load(); height < goal {
			return fmt.Errorf("%s stays at block %d", l.Name, height)
		}
		return nil
	})
}

func (d *driver) now() time.Duration { return time.Since(d.began) }

func note[T any](d *driver, list *[]T, items ...T) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	*list = append(*list, items...)
}

func (d *driver) unfinished(what string, err error) {
	if err != nil {
		note(d, &d.history.Unfinished, what+": "+err.Error())
	}
}

func (l *ledger) service(name string) string { return l.Name + "/" + name }

func (l *ledger) peers() []*ledger {
	return slices.DeleteFunc(slices.Clone(l.ledgers), func(other *ledger) bool { return other == l })
}

func endOf(verdict ferryv1.Verdict, reason ferryv1.Reason, result []byte) history.End {
	return history.End{Verdict: verdict, Reason: reason, Result: string(result)}
}
