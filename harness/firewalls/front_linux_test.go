package firewalls_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// A load calls from one member to another, and sends each key again until it has the outcome.
type load struct {
	from, to *site
	sent     atomic.Int32
	mu       sync.Mutex
	indexes  []int
}

func (l *load) run(ctx context.Context, stopped *atomic.Bool) {
	for !stopped.Load() && ctx.Err() == nil {
		key := fmt.Sprint("k", l.sent.Add(1))
		var outcome struct {
			Index                  int
			Stage, Verdict, Result string
		}
		for ; outcome.Stage != "settled" && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			said, _ := l.from.Command(ctx, "call", l.from.name+"/echo", l.to.name+"/echo", key, "--key", key,
				"--timeout", "1h", "--wait", "5s", "--json").Output()
			_ = json.Unmarshal(said, &outcome) // A failure has no stage.
		}
		if (outcome.Verdict != "executed" || outcome.Result != key) && ctx.Err() == nil {
			l.from.Errorf("%s has ended as %+v", key, outcome)
		}
		l.mu.Lock()
		l.indexes = append(l.indexes, outcome.Index)
		l.mu.Unlock()
	}
}

func (l *load) ended() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.indexes)
}

// check requires that each key became one call, and that the destination decided no other.
func (l *load) check() {
	slices.Sort(l.indexes)
	for i, index := range l.indexes {
		if index != i+1 {
			l.from.Fatalf("the calls from %s have the indexes %v", l.from.name, l.indexes)
		}
	}
	var next struct{ Index int }
	l.from.Decode(l.from.OK("call", l.from.name+"/echo", l.to.name+"/echo", "--wait", "1m", "--json"), &next)
	if next.Index != int(l.sent.Load())+1 {
		l.from.Errorf("after %d keys from %s, a call has the index %d", l.sent.Load(), l.from.name, next.Index)
	}
}

func TestTwoMembersThatTakeNoConnectionsCallEachOtherThroughAFront(t *testing.T) {
	w := newWorld(t)
	w.OK("member", "init", "sponsor", "--validators", "1", "--relays", "1", "--hosts", w.host,
		"--base-port", "6000", "--archive", w.store+"/ferry/sponsor")
	found(w.Operator)
	w.Start()

	// The port is the smallest member, and the bank has two nodes and a relay. Both join as the manual says.
	port, bank := w.newSite("port"), w.newSite("bank")
	places, approvals := []string{"front"}, map[*site]string{}
	for s, shape := range map[*site]string{
		port: "--validators 1 --relays 0 --outer H:7000", bank: "--relays 1 --validators 2 --outer H:7001,H:7002",
	} {
		var network struct {
			Address     string
			Fingerprint string `json:"stable_fingerprint"`
		}
		w.Succeeds("member list")
		w.Decode(w.OK("member", "list", "--json"), &network)
		said := s.OK(append([]string{
			"member", "join", s.name, network.Address, network.Fingerprint, "--hosts", s.inner, "--front",
			"--archive", w.store + "/ferry/" + s.name,
		}, strings.Fields(strings.ReplaceAll(shape, "H", w.host))...)...)
		for _, place := range regexp.MustCompile(`ferry front (\S+)`).FindAllStringSubmatch(said, -1) {
			places = append(places, w.host+place[1])
		}
		approvals[s] = regexp.MustCompile(`member approve .*`).FindString(said)
		s.start()
	}
	run(w.Operator, "front", places...)
	for _, approval := range approvals {
		w.Succeeds(approval)
	}
	for s, other := range map[*site]*site{port: bank, bank: port} {
		other.Succeeds(approvals[s])
		for _, node := range s.Network().Ledger(s.name).Nodes {
			if _, at, _ := strings.Cut(node.Inner.Address, ":"); listens(s.outer + ":" + at) {
				t.Fatalf("%s takes connections", node.Name)
			}
		}
	}
	healthy := func() {
		for _, o := range []*testnet.Operator{w.Operator, port.Operator, bank.Operator} {
			o.Succeeds("doctor")
		}
	}

	loads, stopped := []*load{{from: port, to: bank}, {from: bank, to: port}}, new(atomic.Bool)
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer running.Wait()
	defer cancel()
	const callers = 2
	for _, l := range loads {
		for range callers {
			running.Go(func() { l.run(ctx, stopped) })
		}
	}
	goesOn := func(after string) {
		began, before := time.Now(), []int{loads[0].ended(), loads[1].ended()}
		w.until("calls go on after "+after, func() bool {
			return loads[0].ended() > before[0]+callers && loads[1].ended() > before[1]+callers
		})
		t.Logf("new calls have ended both ways %v after %s", time.Since(began).Round(time.Millisecond), after)
	}
	goesOn("the start")
	healthy()

	w.Group.Process("front").Kill()
	port.Eventually("doctor", "closed address", "port.node0")
	run(w.Operator, "front", places...)
	goesOn("the front was killed")

	w.Must(w.Group.Process("front").Signal(syscall.SIGSTOP))
	bank.Eventually("doctor", "closed address")
	w.Must(w.Group.Process("front").Signal(syscall.SIGCONT))
	goesOn("the front was paused")

	w.killProxy()
	port.Eventually("doctor", "FERRY_PROXY")
	w.startProxy()
	goesOn("the proxy was killed")

	for _, s := range []*site{port, bank} {
		for _, node := range s.Network().Ledger(s.name).Nodes {
			s.Group.Process(node.Name).Kill()
		}
		s.start()
		goesOn("the nodes of " + s.name + " were killed")
	}

	w.Group.Process("front").Kill()
	w.killProxy()
	for _, s := range []*site{port, bank} {
		for _, p := range s.Group.Processes() {
			p.Kill()
		}
		s.start()
	}
	run(w.Operator, "front", places...)
	w.startProxy()
	goesOn("all of them were killed")

	stopped.Store(true)
	running.Wait()

	healthy() // A restore asks the other members, whose nodes may have yet to attach to the front.
	t.Log("the smallest member loses its machine, and comes back from its kit and its bucket")
	kit := filepath.Join(w.TempDir(), "port.tar")
	port.OK("kit", kit)
	for _, p := range port.Group.Processes() {
		p.Kill()
	}
	w.Must(os.RemoveAll(port.Layout.Dir))
	w.shell(fmt.Sprintf("mkdir %[1]s; tar -xf %[2]s -C %[1]s", port.Layout.Dir, kit))
	port.OK("restore", "port")
	port.start()
	for _, l := range loads {
		l.check()
	}
	sendDocument(w, port, bank)
	sendDocument(w, bank, port)
	healthy()
}

func TestAWrongSettingOfAFrontIsNamed(t *testing.T) {
	w := newWorld(t)
	key := identity.Public(identity.NewKey()).String()
	place := w.host + ":7000="
	w.Expect("front 7000="+key, 2, "not a place")
	w.Expect("front :0="+key, 2, "not a place")
	w.Expect("front "+place+key[1:], 2, w.host+":7000", "key")
	w.Expect("front "+place+key+" "+place+key, 1, w.host+":7000", "in use")
	w.Expect("member init port --front", 2, "--front needs --outer")
	w.Expect("member init port --front --outer a:1", 2, "--outer needs --hosts")

	s := w.newSite("port")
	s.OK("member", "init", "port", "--validators", "1", "--relays", "0", "--hosts", s.inner,
		"--front", "--outer", w.host+":7000", "--archive", w.store+"/ferry/port")
	found(s.Operator)
	run(w.Operator, "front", "front", place+key)
	s.start()
	w.until("the node says that the front has another key", func() bool {
		log, _ := os.ReadFile(s.Group.Process("port.node0").Log)
		return strings.Contains(string(log), "the front has another key")
	})
	s.Eventually("doctor", "closed address")
}
