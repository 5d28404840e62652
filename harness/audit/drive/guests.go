package drive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
	"tidewater.example/ferry/harness/audit/network"
)

// betweenGuests keeps a short run to one guest.
const betweenGuests = 30 * time.Second

var closed = fmt.Sprint(ferryv1.Cause_CAUSE_CLOSED, ferryv1.Retry_RETRY_NEVER)

// errRotated ends a visit that the manual would have the two admins mend by hand.
var errRotated = errors.New("the host rotated between the guest's joining and its approval")

// visit is the life of a member that joins the running network, deals with one host, and leaves.
// It runs on the audit's machine, with relays of its own.
type visit struct {
	host, guest *ledger
	name        string
	dir         *network.Network
	// sent counts each side's calls.
	sent map[*ledger]uint64
}

// roll is what `ferry member list` prints.
type roll struct {
	Address, Fingerprint string
	Members              []member
}

type member struct{ Name, Fingerprint string }

func (r roll) of(name string) string {
	if i := slices.IndexFunc(r.Members, func(m member) bool { return m.Name == name }); i >= 0 {
		return r.Members[i].Fingerprint
	}
	return ""
}

func readRoll(ctx context.Context, dir *network.Network, ledger string) (r roll, err error) {
	err = insist(ctx, func() error {
		output, err := dir.Command(ctx, "member", "list", ledger, "--json").Output()
		if err == nil {
			err = json.Unmarshal(output, &r)
		}
		if err == nil && r.of(ledger) == "" {
			return fmt.Errorf("%s lacks its own record", ledger)
		}
		return err
	})
	return r, err
}

// receive has one guest after another visit the ledger, until starting ends.
func (l *ledger) receive(ctx, starting context.Context) error {
	if err := insist(ctx, func() error {
		return l.network.Ferry(ctx, "member", "publish", l.Name, "--wait", patience.String())
	}); err != nil {
		return err
	}
	for n := 0; ; n++ {
		name := fmt.Sprint("guest", n)
		v := &visit{
			host: l, name: name, dir: &network.Network{Dir: filepath.Join(l.network.Own().Dir, name)},
			sent: map[*ledger]uint64{},
		}
		if err := v.run(ctx); errors.Is(err, errRotated) {
			continue
		} else if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if !pause(starting, betweenGuests) {
			return nil
		}
	}
}

func (v *visit) run(ctx context.Context) (err error) {
	hosts, err := v.join(ctx)
	if err != nil {
		return err
	}
	up := v.dir.Command(ctx, "up", "--restart=false")
	up.Cancel = func() error { return up.Process.Signal(syscall.SIGTERM) }
	var said bytes.Buffer
	up.Stdout, up.Stderr = &said, &said
	if err := up.Start(); err != nil {
		return err
	}
	defer func() {
		_, _ = up.Cancel(), up.Wait() // A process that had ended shows in the calls.
		if err != nil {
			err = fmt.Errorf("%w; ferry up said: %s", err, &said)
		}
	}()

	executed, rolledBack := ferryv1.Verdict_VERDICT_EXECUTED, ferryv1.Verdict_VERDICT_ROLLED_BACK
	exchange := func() error { return errors.Join(v.call(ctx, v.host, executed), v.call(ctx, v.guest, executed)) }
	var last [2]call
	for _, step := range []func() error{
		func() error {
			return insist(ctx, func() error {
				return v.dir.Ferry(ctx, "admin", "caller", "add", v.guest.service(history.Porter),
					v.host.service(history.Porter))
			})
		},
		// A call before the approval is saved, and waits.
		func() error { _, err := v.send(ctx, v.guest); return err },
		func() error { return v.approve(ctx, hosts) },
		exchange,
		func() error { return v.host.administer(ctx, "peer", "suspend", v.host.Name, v.name) },
		func() error { return v.refused(ctx, v.host, "suspended") },
		func() error { return v.call(ctx, v.guest, rolledBack) },
		func() error { return v.host.administer(ctx, "peer", "resume", v.host.Name, v.name) },
		exchange,
		func() (err error) { last[0], err = v.send(ctx, v.host); return err },
		func() (err error) { last[1], err = v.send(ctx, v.guest); return err },
		func() error {
			return insist(ctx, func() error { return v.dir.Ferry(ctx, "member", "retire", v.name, "--wait", "10s") })
		},
		func() error { return errors.Join(v.settled(ctx, v.host, last[0]), v.settled(ctx, v.guest, last[1])) },
		func() error {
			return errors.Join(v.refused(ctx, v.host, "retired"), v.refused(ctx, v.guest, "retired"))
		},
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// join leaves out the earlier guests, and returns the host's roll that it joined by.
func (v *visit) join(ctx context.Context) (hosts roll, err error) {
	machine, _, _ := net.SplitHostPort(v.host.amnesiac.Nodes[0].Address)
	if err := insist(ctx, func() error {
		if hosts, err = readRoll(ctx, v.host.network, v.host.Name); err != nil {
			return err
		}
		args := []string{
			"member", "join", v.name, hosts.Address, hosts.Fingerprint, "--hosts", machine, "--engine", "sim",
			"--service", history.Porter + "=" + escrow.Name,
		}
		for _, m := range hosts.Members {
			if m.Name != v.host.Name {
				args = append(args, "--without", m.Name)
			}
		}
		return errors.Join(os.RemoveAll(v.dir.Dir), v.dir.Ferry(ctx, args...))
	}); err != nil {
		return hosts, err
	}
	file, err := network.Read(v.dir.Dir)
	if err != nil {
		return hosts, err
	}
	v.guest, err = v.host.open(file,
		file.Ledgers[slices.IndexFunc(file.Ledgers, func(l network.Ledger) bool { return l.Name == v.name })])
	return hosts, err
}

func (v *visit) approve(ctx context.Context, before roll) error {
	guests, err := readRoll(ctx, v.dir, v.name)
	if err != nil {
		return err
	}
	if err := insist(ctx, func() error {
		return v.host.network.Ferry(ctx, "member", "approve", guests.Address, guests.of(v.name),
			"--ledger", v.host.Name, "--wait", patience.String())
	}); err != nil {
		return err
	}
	if err := v.host.blocks(ctx, 2); err != nil {
		return err
	}
	after, err := readRoll(ctx, v.host.network, v.host.Name)
	if err == nil && after.of(v.host.Name) != before.of(v.host.Name) {
		return errRotated
	}
	return err
}

func (v *visit) invent(from *ledger, name any) call {
	to := v.host
	if from == to {
		to = v.guest
	}
	return from.plain(history.Porter, to.service(history.Porter), 0, fmt.Sprint(v.name, ":", name))
}

// call wants the pair's next index, and a verdict.
func (v *visit) call(ctx context.Context, from *ledger, want ferryv1.Verdict) error {
	v.sent[from]++
	return from.demand(ctx, "members", v.invent(from, v.sent[from]), true, answer(v.sent[from], want))
}

// send saves a slow call, and leaves it open.
func (v *visit) send(ctx context.Context, from *ledger) (call, error) {
	v.sent[from]++
	c := v.invent(from, v.sent[from])
	c.order.Act, c.order.N = escrow.Slow, history.StallLimitMs/2
	return c, from.demand(ctx, "members", c, false, answer(v.sent[from], ferryv1.Verdict_VERDICT_UNSPECIFIED))
}

func (v *visit) refused(ctx context.Context, from *ledger, why string) error {
	return from.demand(ctx, "members", v.invent(from, why), false, closed)
}

// settled wants a call to have ended by now.
func (v *visit) settled(ctx context.Context, from *ledger, c call) error {
	return insist(ctx, func() error {
		g := from.pick()
		// A withdrawal is answered from a new block.
		response, err := ask(ctx, g, g.Withdraw, &ferryv1.WithdrawRequest{Service: c.pair.From, Key: c.key})
		if err == nil {
			from.found("members", c.key+" after the guest retired", ferryv1.Stage_STAGE_SETTLED.String(),
				response.Call.GetStage().String())
		}
		return err
	})
}
