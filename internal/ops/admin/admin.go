// Package admin acts as the admin of a ledger whose admin key is on this machine.
//
// Every change is one signed transaction, reported only once it is final. A change that the registry
// already shows is not sent, so a command that was cut short can simply be run again.
package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"reflect"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// Admin is a link to one ledger under its admin key.
type Admin struct {
	*ledger.Client
	Ledger *netfile.Ledger

	network *netfile.Network
	layout  netfile.Layout
	config  ledger.Config
}

// Held lists the ledgers whose admin key is in the layout.
func Held(network *netfile.Network, layout netfile.Layout) (held []*netfile.Ledger) {
	for i := range network.Ledgers {
		if _, err := os.Stat(layout.AdminKey(network.Ledgers[i].Name)); !errors.Is(err, fs.ErrNotExist) {
			held = append(held, &network.Ledgers[i])
		}
	}
	return held
}

// Dial loads a ledger's admin key. The ledger is reached when it is first needed.
func Dial(network *netfile.Network, layout netfile.Layout, l *netfile.Ledger) (*Admin, error) {
	key, err := signer.Load(layout.AdminKey(l.Name))
	if errors.Is(err, signer.ErrUnset) {
		return nil, hint.Next(err, "see docs/operate/hsm.md")
	} else if err != nil {
		return nil, hint.Next(fmt.Errorf("the admin key of ledger %s: %w", l.Name, err),
			"put the key there from its backup, with mode 600 and this user as its owner, or name another keys "+
				"directory with --keys")
	}
	return dial(network, layout, l, key)
}

func dial(network *netfile.Network, layout netfile.Layout, l *netfile.Ledger, key crypto.Signer) (*Admin, error) {
	config := ledger.Config{
		Network: network.Name, Name: l.Name, Nodes: ledger.NodesOf(l), Key: key, Ping: 2 * time.Second,
		Origin: light.OriginOf(network.Name, l).KeptIn(layout), Logger: slog.New(slog.DiscardHandler),
	}
	client, err := ledger.Dial(config)
	if err != nil {
		return nil, err
	}
	return &Admin{client, l, network, layout, config}, nil
}

// Key is the admin key.
func (a *Admin) Key() crypto.Signer { return a.config.Key }

// Current reads the ledger's finalized registry.
func (a *Admin) Current(ctx context.Context) (*registry.Registry, error) {
	response, err := a.Registry(ctx, &ledgerv1.RegistryRequest{})
	if err != nil {
		return nil, err
	}
	return registry.Decode(response.Registry)
}

// Latest is Current for a caller that acts on the answer: it shows every change that was final before the call.
//
// Nodes that agree may be a faulty one and a slow one, and a run that was cut short may have left a change on its way.
// So this first has the ledger refuse an empty change, and the client then takes no answer from before that block.
func (a *Admin) Latest(ctx context.Context) (*registry.Registry, error) {
	if _, err := a.Admin(ctx, registry.Change{}); !refusedAs(err, event.Rejected) {
		return nil, err
	}
	return a.Current(ctx)
}

func isRefusal(err error) bool { return errors.As(err, new(*ledger.RefusedError)) }

func refusedAs(err error, code event.Code) bool {
	refused, is := errors.AsType[*ledger.RefusedError](err)
	return is && refused.Code == code
}

// Apply makes a change to the registry's lists, and returns the height at which it is final, or zero
// if the registry already showed it. edit derives the change from the present registry, and the ledger
// refuses it if what it overwrites is not as it was read.
func (a *Admin) Apply(ctx context.Context, edit func(*registry.Registry) (registry.Change, error)) (uint64, error) {
	current, err := a.Latest(ctx)
	if err != nil {
		return 0, err
	}
	change, err := a.derive(ctx, current, edit)
	if err != nil || change == (registry.Change{}) {
		return 0, err
	}
	return a.submit(ctx, current, change)
}

// derive returns the change that Apply signs, which is zero if the registry shows it already.
func (a *Admin) derive(
	ctx context.Context, current *registry.Registry, edit func(*registry.Registry) (registry.Change, error),
) (none registry.Change, _ error) {
	change, err := edit(current)
	if err != nil || change == none {
		return none, err
	}
	if rules := current.InForce().Rules; rules < change.Rules() {
		return none, hint.Next(fmt.Errorf("this needs rules %d, and ledger %s has rules %d", change.Rules(),
			a.Ledger.Name, rules), "run `ferry admin upgrade %s`", a.Ledger.Name)
	}
	next, err := current.With(change)
	if err != nil {
		return none, fmt.Errorf("ledger %s: %w", a.Ledger.Name, err)
	}
	if reflect.DeepEqual(next, current) {
		if change.SetMember != nil && change.SetMember.Name == a.Ledger.Name {
			return none, a.alreadyPublished(ctx, current)
		}
		return none, a.alreadySo(ctx, current, shows(change))
	}
	return current.Bind(change), a.check(ctx, current, change)
}

// Set is Apply for a change that does not depend on the registry.
func (a *Admin) Set(ctx context.Context, change registry.Change) (uint64, error) {
	return a.Apply(ctx, func(*registry.Registry) (registry.Change, error) { return change, nil })
}

// Trust replaces a peer's trust root.
func (a *Admin) Trust(ctx context.Context, trust registry.Trust) (uint64, error) {
	// The peer's own rotation, or a thief's, replaces the root with no entry in the log.
	command := Command{Name: "trust " + trust.Peer, stands: func(registry.Change, int64) (bool, error) {
		own := directory.Of(a.network, a.Ledger).KeptIn(a.layout)
		answers, err := directory.Exchange(ctx, own, nil, &memberv1.ExchangeRequest{Roots: true, DigestOnly: true})
		return answers.Agree(func(answer *memberv1.ExchangeResponse) bool {
			return bytes.Equal(answer.GetRoots()[trust.Peer], trust.Root.Encode())
		}), err
	}}
	return a.unless(ctx, command, registry.Change{Trust: &trust}, func() bool { return false })
}

// Waive skips one outcome's handler (R6). The height is zero if the outcome was applied under an earlier waiver.
func (a *Admin) Waive(ctx context.Context, w registry.Waiver) (uint64, error) {
	command := Command{Name: fmt.Sprintf("waive %s %d", w.Peer, w.Index)}
	return a.unless(ctx, command, registry.Change{Waive: &w}, func() bool {
		if w.Leg {
			return false // A leg that has ended leaves no sign of its waiver.
		}
		pair := &ferryv1.Pair{From: a.Ledger.Name + "/" + w.From, To: w.Peer + "/" + w.To, Lane: uint32(w.Lane)}
		found, err := a.Lookup(ctx, &ledgerv1.LookupRequest{Calls: []*ledgerv1.CallRef{{Pair: pair, Index: w.Index}}})
		return err == nil && slices.ContainsFunc(found.GetCalls(), (*ferryv1.CallStatus).GetWaived)
	})
}

// Remove makes a change that takes an entry off a list. If that is not on it, this fails unless it is
// known to have been, so that a mistyped name never passes for a revocation.
func (a *Admin) Remove(ctx context.Context, change registry.Change, known bool) (uint64, error) {
	return a.Apply(ctx, func(r *registry.Registry) (registry.Change, error) {
		_, err := r.With(change)
		listed := !errors.Is(err, registry.ErrNotRegistered)
		if !known {
			what := a.Ledger.Name + " " + string(change.Encode())
			if known, err = netfile.Removing(a.layout.File, what, listed); err != nil {
				return registry.Change{}, err
			}
		}
		if known && !listed {
			return registry.Change{}, a.alreadySo(ctx, r, shows(change))
		}
		return change, nil
	})
}

// EditService changes a service that the ledger has.
func (a *Admin) EditService(ctx context.Context, name string, edit func(*registry.Service) error) (uint64, error) {
	return a.applyInPart(ctx, func(r *registry.Registry) (registry.Change, error) {
		if r.Service(name) == nil {
			return registry.Change{}, fmt.Errorf("ledger %s has no service %q", a.Ledger.Name, name)
		}
		service := *r.Service(name)
		service.Callers = slices.Clone(service.Callers)
		return registry.Change{SetService: &service}, edit(&service)
	})
}

// EditPeer changes a peer that the ledger has.
func (a *Admin) EditPeer(ctx context.Context, name string, edit func(*registry.Peer) error) (uint64, error) {
	return a.applyInPart(ctx, func(r *registry.Registry) (registry.Change, error) {
		if r.Peer(name) == nil {
			return registry.Change{}, fmt.Errorf("ledger %s has no peer %q", a.Ledger.Name, name)
		}
		peer := *r.Peer(name)
		return registry.Change{SetPeer: &peer}, edit(&peer)
	})
}

// AddPeer registers a ledger of the network file as a peer. One that is registered is left as it is. Its trust root
// is the file's, unless the caller has just verified one.
func (a *Admin) AddPeer(ctx context.Context, peer *netfile.Ledger, verified *route.TrustRoot) (uint64, error) {
	return a.Apply(ctx, func(r *registry.Registry) (registry.Change, error) {
		if r.Peer(peer.Name) != nil {
			return registry.Change{}, nil
		}
		entry := a.network.Peer(a.Ledger, peer)
		entry.Root, entry.Accept = *cmp.Or(verified, &entry.Root), a.Accepts(r)
		return registry.Change{SetPeer: &entry}, nil
	})
}

// AddRelay registers a relay of the roster.
func (a *Admin) AddRelay(ctx context.Context, relay netfile.Relay) (uint64, error) {
	return a.Set(ctx, registry.Change{SetRelay: &registry.Node{Name: relay.Name, Key: registry.Key(relay.Key)}})
}

// RemoveRelay takes a relay's right to read and deliver away, if it has it.
func (a *Admin) RemoveRelay(ctx context.Context, name string) (uint64, error) {
	return a.Remove(ctx, registry.Change{RemoveRelay: name}, true)
}
