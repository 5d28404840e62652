package comet

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/wire/event"
)

// introduction is what a node tells one whose settings differ, before they part.
type introduction struct {
	Generation generation.Generation `json:"generation"`
	Reach      uint64                `json:"reach"`
	Proofs     [][]byte              `json:"proofs"`
	Order      *generation.Reseating `json:"order,omitempty"`
	Last       lastBlock             `json:"last"`
}

// greetings is what the other nodes said when each last greeted this one.
type greetings struct {
	// alike says, by a node's key, whether it had this node's settings.
	alike           sync.Map
	hasMetRehearsal atomic.Bool
	// The rest belongs to the driver. A stranger stays listed while it is away.
	strangers []generation.Stranger
	// successor is the later generation that they show, or zero.
	successor generation.Generation
	// split and furthest are as generation.Split gives them.
	split    bool
	furthest generation.Stranger
	// outvoted is as generation.Outvote gives it.
	outvoted bool
	// proved is the set to which attested rotations lead from the anchor, and following says that it is being sought.
	proved    light.Set
	following bool
	// held is why they keep this node from signing, copying and answering, or "".
	held string
}

// isKin takes a node that has yet to greet for one that has seen no recovery.
func (n *node) isKin(peer identity.PublicKey) bool {
	if alike, greeted := n.greetings.alike.Load(peer); greeted {
		return alike.(bool)
	}
	return n.cfg.generation.IsZero()
}

func (n *node) introduce() []byte {
	held := n.keys.readAfresh()
	reach := max(n.disk.store.Signed(), n.disk.found.Marked)
	said := introduction{
		n.cfg.generation, reach, held.prove(n.cfg.Key), n.cfg.keptOrder(), n.proveLast(),
	}
	encoded, _ := json.Marshal(said) // every field marshals
	return encoded
}

// greeted runs on a link's goroutine. A node with other founding settings is of another ledger, and no stranger.
func (n *node) greeted(peer int, settings hash, untrusted []byte) {
	other, alike := n.peerAt(peer), settings == n.cfg.settings()
	var said introduction
	isStranger := !alike && json.Unmarshal(untrusted, &said) == nil &&
		settings == said.Generation.Settings(n.cfg.foundingSettings())
	if isStranger && !n.heeds(said) {
		if said.Generation.Rehearsal && !n.greetings.hasMetRehearsal.Swap(true) {
			n.cfg.Logger.Warn("a rehearsal's node has greeted this one, and is ignored", "as", other.name)
		}
		return
	}
	n.greetings.alike.Store(other.key, alike)
	s := generation.Stranger{
		Node: light.Node{Name: other.name, Key: other.key}, Generation: said.Generation, Reach: said.Reach,
		Proofs: said.Proofs, Order: said.Order,
	}
	n.post(n.ctx, func() error {
		if !other.gone {
			s.Proved = n.provedBy(said)
			n.noteStranger(s, isStranger)
		}
		return nil
	})
}

// heeds keeps a rehearsal and the real ledger apart, whose nodes have the same keys. Only a node that has nothing, and
// has never signed, may belong to either.
func (n *node) heeds(said introduction) bool {
	own := n.cfg.generation
	isBlank := own.IsZero() && n.disk.store.Signed() == 0 && n.disk.found.Marked == 0 && n.disk.found.Traced == 0
	return own.Rehearsal == said.Generation.Rehearsal || isBlank
}

func (n *node) noteStranger(s generation.Stranger, isStranger bool) {
	known := n.greetings.strangers
	at := slices.IndexFunc(known, func(other generation.Stranger) bool { return other.Name == s.Name })
	if isStranger && (at < 0 || known[at].Generation != s.Generation) {
		n.cfg.Logger.Warn("a node is in another generation: see docs/on-call/recovery.md",
			"peer", s.Name, "theirs", s.Generation, "own", n.cfg.generation)
	}
	switch {
	case isStranger && at >= 0:
		known[at] = s
	case isStranger:
		n.greetings.strangers = append(known, s)
	case at >= 0:
		n.greetings.strangers = slices.Delete(known, at, at+1)
	}
	self := generation.Stranger{
		Node: light.Node{Name: n.cfg.self().Name}, Generation: n.cfg.generation, Reach: n.disk.store.Signed(),
	}
	n.greetings.furthest, n.greetings.split = generation.Split(self, n.greetings.strangers, n.latestValidators())
	n.greetings.outvoted = generation.Outvote(n.greetings.strangers, n.latestValidators())
	n.findSuccessor()
	if isStranger && generation.Compare(s.Generation, n.cfg.generation) > 0 {
		n.followStrangers()
	}
}

// findSuccessor goes by either set, since the recovery may have undone a rotation that this machine knows of.
func (n *node) findSuccessor() {
	heard, own := &n.greetings, n.cfg.generation
	heard.successor = generation.Latest(own.Successor(heard.strangers, heard.proved),
		own.Successor(heard.strangers, n.latestValidators()))
}

// followStrangers finds the rotations that this node has missed. Each greeting starts a search, unless one is running.
func (n *node) followStrangers() {
	heard := &n.greetings
	if heard.following || !heard.successor.IsZero() || n.core.IsLevel() {
		return
	}
	heard.following = true
	n.workers.Go(func() {
		proved := n.catchup.LatestSet(n.ctx)
		n.post(n.ctx, func() error {
			heard.following, heard.proved = false, proved
			n.findSuccessor()
			return nil
		})
	})
}

// successorError ends the driver, since a generation is entered with every file closed.
type successorError struct {
	next   generation.Generation
	marked uint64
}

func (e *successorError) Error() string {
	return "the other nodes are in generation " + e.next.String()
}

// heedStrangers decides whether they hold this node. It fails if the node is to join them.
func (n *node) heedStrangers() error {
	heard, own := &n.greetings, n.cfg.generation
	if heard.held = ""; len(heard.strangers) == 0 {
		return nil
	}
	height, overlooked := uint64(n.chain.height()), slices.IndexFunc(heard.strangers, own.Overlooks)
	unseating := slices.IndexFunc(heard.strangers, func(s generation.Stranger) bool {
		return generation.Compare(s.Generation, own) > 0 && n.isUnseatedBy(s.Order) &&
			s.Order.IsCarriedOut(s.Generation, heard.strangers)
	})
	if next := heard.successor; !next.IsZero() && !n.core.IsLevel() {
		mark := n.disk.watermark.Mark()
		data, state := Place{own, height, event.CommitmentOf(n.chain.last)}, Place{own, mark.Height, mark.Digest}
		if data.Fits(next) && state.Fits(next) {
			return &successorError{next, mark.Height}
		}
		heard.held = fmt.Sprintf("the other validators have gone on with another history than this node's, in "+
			"generation %s: %s", next, leaveHistory)
	} else if unseating >= 0 {
		heard.held = fmt.Sprintf("node %s shows the admins' order to replace this node's validators, in "+
			"generation %s: if it was carried out, stop this node for good, or give it the present network file and "+
			"move its data and watermark aside; if not, stop that node and restart this one",
			heard.strangers[unseating].Name, heard.strangers[unseating].Generation)
	} else if !own.Inherits(height) || n.hasGenerationGoneOn() {
		return nil
	} else if heard.split {
		heard.held = fmt.Sprintf("its ledger's machines were recovered one by one: if node %s has the true history, "+
			"stop the nodes, run `ferry vouch %s --generation %s` on each machine, and start them",
			heard.furthest.Name, n.cfg.Ledger, heard.furthest.Generation)
	} else if overlooked >= 0 {
		s := heard.strangers[overlooked]
		heard.held = fmt.Sprintf("it was recovered to block %d, but node %s, of generation %s, has a later block: "+
			"restore from its data, or if that block is lost, stop it and restart this one",
			own.Height, s.Name, s.Generation)
	} else if heard.outvoted {
		heard.held = fmt.Sprintf("its recovery has not reached the other validators: to finish a restore, stop them "+
			"and repeat it on their machines with `--generation %[2]s`; if their history is true and later, "+
			"stop this node, move its data directory and its watermark aside, and start it again; if it is false, "+
			"stop them and run `ferry vouch %[1]s --generation %[2]s` on their machines", n.cfg.Ledger, own)
	}
	return nil
}

// hasGenerationGoneOn reports whether a sound validator of this node's generation is past its base. The recovery is
// then over, however far behind this node is.
func (n *node) hasGenerationGoneOn() bool {
	seats, past := light.SetOf(n.anchoring.trust.Set().Root), []string(nil)
	for place, other := range n.peers {
		if report, connected := n.core.Heard(place); connected && report.Height > int64(n.cfg.generation.Height) {
			seats = seats.With(light.Node{Name: other.name, Key: other.key}, report.Proofs)
			past = append(past, other.name)
		}
	}
	return seats.Count(past...) >= seats.Enough()
}

// latestValidators are the network file's, unless the node's own blocks have a set that the file lacks.
func (n *node) latestValidators() light.Set {
	root := n.chain.epoch.Root
	if known := n.cfg.Origin.Roots; slices.ContainsFunc(known, root.Equal) {
		root = known[len(known)-1]
	}
	return light.SetOf(root)
}
