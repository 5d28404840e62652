package process

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// A rehearsal has the real ledger's keys and files, so it is a fact of its generation, and no operator's edit is needed
// to keep it from the real one. Its nodes, and the commands that make them:
//   - know of no other member, so they ask, tell and wait for none;
//   - let no relay or other member's process connect, and attach to no front;
//   - read the archive, and keep what they would write there in their own data;
//   - borrow the keys in an HSM, and destroy none;
//   - leave the machine's memory of the real node alone.
//
// No real node follows it, and no real recovery takes it. See journal/rehearsals.md.

// rehearsedDir is in a node's data, and stands in for the archive.
const rehearsedDir = "rehearsed"

func (p *process) isRehearsal() bool { return p.Latest != nil && p.Latest.alone.Load() != nil }

// rehearse is for the rest of the process's life.
func (p *process) rehearse() {
	p.Latest.alone.Store(&p.Ledger.Name)
	p.Latest.heard.Absent.Store(anyWitness, true)
}

// followRehearsal begins a node's run, and returns the context for it.
func (p *process) followRehearsal(ctx context.Context) context.Context {
	if !storedGeneration(p).Rehearsal {
		return ctx
	}
	p.rehearse()
	p.Logger.Warn("this node is a rehearsal's, so it writes nothing to the archive, and deals with no other member")
	outsiders := derive(p.Latest, func(network *netfile.Network) map[identity.PublicKey]bool {
		isOutsider := map[identity.PublicKey]bool{}
		for _, other := range network.Processes() {
			isOwn := other.Role != netfile.RoleRelay && other.Ledger.Name == p.Ledger.Name
			was, isListed := isOutsider[other.Key]
			isOutsider[other.Key] = !isOwn && (was || !isListed)
		}
		return isOutsider
	})
	return rpcserver.WithBar(ctx, func(caller identity.PublicKey) error {
		if outsiders()[caller] {
			return errors.New("this node is a rehearsal's")
		}
		return nil
	})
}

// withOnly returns a network that has no other ledger than one, and no relay.
func withOnly(network *netfile.Network, ledger string) *netfile.Network {
	alone := *network
	alone.Relays = nil
	alone.Ledgers = slices.DeleteFunc(slices.Clone(network.Ledgers), func(l netfile.Ledger) bool {
		return l.Name != ledger
	})
	return &alone
}

// archiveRehearsal is an archive.Config's.
func (p *process) archiveRehearsal() *archive.Rehearsal {
	switch {
	case !p.isRehearsal():
		return nil
	case p.Listener == nil:
		return new(archive.Rehearsal)
	}
	return &archive.Rehearsal{Dir: filepath.Join(p.Layout.NodeData(p.Name), rehearsedDir)}
}

// beginRecovery keeps a restore or a vouch to the kind of machine that it is for.
func beginRecovery(local []*process, rehearsal bool, named Generation) error {
	if !named.IsZero() && named.Rehearsal != rehearsal {
		return hint.Next(fmt.Errorf("generation %s is %s", named, whose(named.Rehearsal)),
			"give --rehearsal on every machine of a rehearsal, and on no other")
	}
	for _, p := range local {
		if isRehearsed := storedGeneration(p).Rehearsal; isRehearsed && !rehearsal {
			return hint.Next(fmt.Errorf("%s has taken part in a rehearsal on this machine", p.Name),
				"add --rehearsal; for a real recovery, delete all the rehearsal's files, and unpack the kit again")
		} else if !isRehearsed && rehearsal && ranHere(p) {
			return hint.Next(fmt.Errorf("this machine has been running the real %s", p.Name),
				"rehearse on other machines, from the kits")
		}
	}
	if rehearsal {
		local[0].rehearse() // They share what they know of the network.
	}
	return nil
}

func whose(isRehearsal bool) string {
	if isRehearsal {
		return "a rehearsal's"
	}
	return "the real ledger's"
}

// checkReal refuses a rehearsal's data, unless the command is a rehearsal's too.
func checkReal(p *process, data Generation) error {
	if !data.Rehearsal || p.isRehearsal() {
		return nil
	}
	return hint.Next(errors.New("this data is a rehearsal's, and has calls that no app has made"),
		"use the real ledger's data or its archive")
}
