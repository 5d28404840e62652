package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/harness/enginesim/judge"
	"tidewater.example/ferry/harness/enginesim/seeded"
	"tidewater.example/ferry/internal/network/netfile"
)

// patience is how long anything may take once the faults that stood in its way have ended.
const patience = time.Minute

// world is one run.
type world struct {
	rules   uint32
	began   time.Time
	shape   shape
	trace   trace
	network *network
	layout  netfile.Layout
	file    *netfile.Network

	machines  []*machine
	machineAt map[string]*machine
	machineOf map[seeded.Process]*machine
	// validators are bank's nodes. others are its gateways, the relay and port's node.
	validators              []*validator
	others                  []*machine
	stormy, lying, rotating bool
	// unanswered counts the calls that apps are sending.
	unanswered int
	// faulting has the faults that have not yet ended.
	faulting sync.WaitGroup

	ballots *judge.Ballots
	blocks  *judge.Blocks
	calls   *judge.Calls
	// authors and forged are by signature.
	authors      map[string]int
	forged       map[string]bool
	lastProposal []byte
}

func newWorld() *world {
	w := &world{
		trace:     trace{counts: map[string]int{}},
		machineAt: map[string]*machine{}, machineOf: map[seeded.Process]*machine{},
		authors: map[string]int{}, forged: map[string]bool{},
	}
	w.network = &network{world: w, listeners: map[string]*listener{}, cutUntil: map[route]time.Duration{}}
	return w
}

// now is the time since the run began, which no machine's wall clock affects.
func (w *world) now() time.Duration { return time.Since(w.began) }

func (w *world) run() {
	w.began, w.shape = time.Now(), drawShape()
	if told := lies(os.Getenv("LIES")); told != honest {
		w.shape.lies, w.shape.validators = told, max(w.shape.validators, 4)
	}
	if fickleServices() != nil {
		w.shape.validators = max(w.shape.validators, 2) // One alone agrees with itself.
	}
	w.say("%+v", w.shape)
	w.found()
	for _, m := range w.machines {
		m.start()
	}
	w.machineOf[seeded.Current()] = w.newMachine("apps")
	for _, v := range w.validators {
		if v.lies == honest {
			go v.watch()
		}
	}
	apps := w.newApps()
	for _, app := range apps {
		w.within("a first call is saved", app.call)
	}

	w.stormy, w.lying = true, true
	if liar := w.validators[0].liar; liar != nil {
		liar.Set(true)
	}
	for _, app := range apps {
		go app.keepBusy()
		if fickleServices() != nil {
			go app.invokeFickle()
		}
	}
	w.storm()
	w.stormy = false
	w.faulting.Wait()
	w.say("the storm is over")

	w.goOnWithoutSome(apps[0])
	w.until("every call is saved", func() bool { return w.unanswered == 0 })
	for _, app := range apps {
		w.until("every outcome is heard", app.stream.Complete)
		w.within("every call is looked up", app.lookUpAll)
	}
	top := w.blocks.Highest()
	for _, v := range w.validators {
		if v.lies == honest {
			w.until(v.name+" is level", func() bool { return v.followed >= top })
			w.until(v.name+" gives its history", func() bool { return v.follow(context.Background(), 1, top) == nil })
		}
	}
	w.check(w.ballots.Justified())
	w.trace.counts["a block"] = int(top)
}

// goOnWithoutSome requires a block while as many validators are down as the ledger can spare. So each of the rest must
// be able to vote, whatever the storm has left it with.
func (w *world) goOnWithoutSome(app *app) {
	spare := w.shape.tolerated() - w.faulty()
	var absent []*validator
	for _, v := range shuffled(w.validators) {
		if len(absent) < spare && v.sound() && chance(0.5) {
			w.say("%s loses power", v.name)
			v.cutPower()
			absent = append(absent, v)
		}
	}
	w.within(fmt.Sprintf("a call is saved with %d validators down", len(absent)), app.call)
	for _, v := range absent {
		v.start()
	}
}

// faulty counts the validators that the ledger has to tolerate.
func (w *world) faulty() int {
	return len(slices.DeleteFunc(slices.Clone(w.validators), (*validator).sound))
}

func (w *world) within(what string, do func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience+w.rationed())
	defer cancel()
	if err := do(ctx); err != nil {
		w.check(fmt.Errorf("no progress: it never happens that %s: %w", what, err))
	}
	w.say("%s", what)
}

// rationed is how long the unanswered calls may take if their handler is so slow that a block has room for only one.
// Each is then sent again about once a second.
func (w *world) rationed() time.Duration {
	if 2*w.shape.handlerTime < w.shape.interval/8 {
		return 0
	}
	return time.Duration(w.unanswered) * time.Second
}

func (w *world) until(what string, holds func() bool) {
	w.within(what, func(ctx context.Context) error {
		for !holds() {
			if ctx.Err() != nil {
				return errors.New("the time is up")
			}
			time.Sleep(w.shape.interval / 4)
		}
		return nil
	})
}
