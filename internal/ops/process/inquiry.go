package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
)

// inquiry is a command's question to the witnesses: has the ledger gone past some data?
type inquiry struct {
	// asker lends its key, and stopped names the nodes that are known not to run.
	asker   *process
	stopped []string
	data    comet.End
	// named is a generation that the operator has given, or zero.
	named Generation
	// archiveRead says that the data is all that the archive has, which is then not asked.
	archiveRead bool
	// trustsArchive says that only the machine's `off_site` shows that the archive has every attested block.
	trustsArchive bool
	// gone is as in witnesses.
	gone bool
	// order, if set, is to be carried out on the data.
	order *Reseating
	// lossy is as in a Generation. It is inherited if only an earlier restore's operator has said so.
	lossy, inherited bool
	// notes are the dismissalNotes that came with the data.
	notes [][]byte
}

// acceptsLoss reports whether the operator has given up what the archive lacks. An earlier restore's word
// does not cover the validators that an order has seated since.
func (q inquiry) acceptsLoss() bool { return q.archiveRead && q.lossy && !q.inherited }

// A finding is a search's, with the members that are toldOfAnotherOrder.
type finding struct {
	hindsight.Finding
	reseated []hindsight.Unheard
	answers  []answer
}

// hasMember reports whether any other member has answered.
func (f finding) hasMember() bool {
	return slices.ContainsFunc(f.answers, func(a answer) bool { return a.Of.Role == hindsight.Member && a.err == nil })
}

// withoutLaterBlocks counts each member that has seen some as one that has answered.
func (f finding) withoutLaterBlocks() finding {
	f.Proof, f.answers = nil, slices.Clone(f.answers)
	f.Unheard = hindsight.Only(f.Unheard, func(u hindsight.Unheard) bool {
		return u.Role != hindsight.Member || !u.Objects()
	})
	for i, a := range f.answers {
		if errors.Is(a.err, sighting.ErrOldData) {
			f.answers[i].err = nil
		}
	}
	return f
}

// isOutrun reports whether the archive from which the data was read has gained blocks since, and any that is shown.
func (q inquiry) isOutrun(ctx context.Context, shown *hindsight.Proof) bool {
	var later uint64
	_ = readArchive(ctx, q.asker, func(reader *offsite.Reader) (err error) { // What cannot be read excuses nothing.
		later, err = reader.Later(q.data.Height, q.data.Generation)
		return err
	})
	return later > q.data.Height && (shown == nil || shown.Root.Equal(q.data.Tip.Root) && shown.Height <= later)
}

// newcomersWithin is the time of a member that only the others' answers have named.
const newcomersWithin = 3 * time.Second

// ask returns once each witness has answered or had its time, which for the archive is as long as it takes to read.
func (q inquiry) ask(ctx context.Context) (last finding, _ error) {
	p := q.asker
	past, err := historyOf(p)
	if q.archiveRead || p.isAbsent(archiveName(p.Ledger)) && err != nil {
		past.Archive = nil
	} else if err != nil {
		return last, err
	}
	siblings := slices.DeleteFunc(ledger.NodesOf(p.Ledger), func(node ledger.Node) bool {
		return slices.Contains(q.stopped, node.Name)
	})
	state := p.Layout.NodeState(p.Name)
	own, _ := generation.Read(vfs.Default, state) // Without it, more blocks count against the data.
	known := generation.Latest(q.data.Generation, own, q.named)
	asked := witnesses{process: p, past: past, siblings: live.Of(siblings), generation: known, gone: q.gone}
	var heard transcript
	search, err := hindsight.Open(vfs.Default, state, p.Verifiers, heard.of(asked.list))
	if err != nil {
		return last, err
	}
	search.AcceptLosses(generation.Generation{Lossy: q.lossy, LostBeforeMs: known.LostBeforeMs})
	// A new machine has no record of a vouch, but the data does.
	tip := q.data.Tip
	tip.GenesisMs = max(tip.GenesisMs, known.VouchedMs)
	firstFound := sync.OnceValue(time.Now)
	err = search.Run(ctx, tip, func(found hindsight.Finding) bool {
		last.Finding = found
		isEarly := time.Since(firstFound()) < newcomersWithin
		return slices.ContainsFunc(found.Unheard, func(u hindsight.Unheard) bool {
			isAwaited := u.Role == hindsight.Archive || u.Role == hindsight.Member && u.ID != "" && isEarly
			return found.Proof == nil && isAwaited && errors.Is(u.Why, hindsight.ErrNotYet)
		})
	})
	// Otherwise each gateway shows its blocks to validators that can take them up.
	if last.Proof == nil && (q.gone || q.order != nil && !q.lossy) {
		last.Proof = notedByGateways(p, search, tip)
	}
	last.answers = heard.sofar()
	if last.Proof == nil && err == nil {
		last.Proof, err = q.provedBySuccessors(ctx, asked, search, tip, last.answers)
	}
	if !q.acceptsLoss() {
		last.reseated = q.toldOfAnotherOrder(asked, last.answers)
	}
	return last, errors.Join(err, ctx.Err())
}

// gatewayFile begins the source of a proof that notedByGateways finds.
const gatewayFile = "the gateway's file "

// notedByGateways returns nil unless a gateway on this machine has answered from a block after the tip.
func notedByGateways(p *process, search *hindsight.Search, tip hindsight.Tip) *hindsight.Proof {
	dir := filepath.Dir(p.Layout.SeenFile(p.Ledger.Name))
	files, _ := os.ReadDir(dir) // Most machines have no gateway.
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		for _, untrusted := range sighting.Seen(path).Attestations() {
			if proof := search.Check(tip, gatewayFile+path, untrusted); proof != nil {
				return proof
			}
		}
	}
	return nil
}

const findSuccessors = "restore from the data of one of those later validators, or from the archive; only if that is " +
	"all lost for good, give up the calls that they confirmed with `ferry vouch` here, and run this again"

// pastAnOrder says how to go on when members show an order, but no block of its validators.
func (q inquiry) pastAnOrder() string {
	const givenUp = "; if that order was given up and the ledger ran on without it, name those members with --without"
	if q.archiveRead {
		return "find the present archive, or the data of a validator that the order seated; only if there is none, " +
			"give up any calls that they confirmed with --accept-loss" + givenUp
	}
	return findSuccessors + givenUp
}

// checkNoneSawPast refuses data that a witness has seen past, or that the archive may have. The nodes wait for the
// members when they start, but new validators take no member's proof that the former ones signed. So before an order is
// carried out, every member must answer too.
func (q inquiry) checkNoneSawPast(found finding, err error, done *Restored) error {
	if found.Proof != nil && !found.Proof.Root.Equal(q.data.Tip.Root) {
		return hint.Next(fmt.Errorf("other validators have taken over: %s", found.Proof.Explain(q.data.Height)),
			"if they still make blocks, just start this node; if not, "+findSuccessors)
	} else if found.Proof != nil && strings.HasPrefix(found.Proof.Source, gatewayFile) {
		return hint.Next(errors.New(found.Proof.Explain(q.data.Height)),
			findLater+"; only if that block is lost for good, stop the gateway and delete its file")
	} else if found.Proof != nil {
		return hint.Next(errors.New(found.Proof.Explain(q.data.Height)), findLater)
	} else if err != nil {
		return err
	}
	needed := hindsight.Only(found.Unheard, func(u hindsight.Unheard) bool {
		return u.Role == hindsight.Archive || u.Role == hindsight.Member && q.order != nil ||
			u.Role == hindsight.Sibling && u.Objects()
	})
	if objecting := hindsight.Only(needed, hindsight.Unheard.Objects); len(objecting) > 0 {
		return hint.Next(fmt.Errorf("this data ends at block %d, and is called old by %s", q.data.Height,
			hindsight.Describe(objecting)), "restore from that node's data, or from the archive by leaving out the "+
			"directory; only if that is a lie, name the liar with --without")
	} else if len(found.reseated) > 0 {
		return hint.Next(fmt.Errorf("this data is from before a reseat, according to %s",
			hindsight.Describe(found.reseated)), "%s", q.pastAnOrder())
	} else if len(needed) > 0 {
		return hint.Next(fmt.Errorf("not every witness has said that it saw no later block: there is no such word "+
			"from %s", hindsight.Describe(needed)),
			"start or reconnect them, or name those that are absent with --without here, and again to `ferry proceed`")
	}
	// A ledger that gives up off-site blocks while its archive is out of reach can leave no word of that there.
	members := hindsight.Only(found.Unheard, func(u hindsight.Unheard) bool { return u.Role == hindsight.Member })
	if q.trustsArchive && len(members) > 0 {
		return hint.Next(fmt.Errorf("the archive ends at block %d, and lacks later ones if the ledger has since run "+
			"without the `off_site` that this machine's files have; there is no word of that from %s", q.data.Height,
			hindsight.Describe(members)), "start or reconnect them; if you are sure that the ledger had off-site "+
			"blocks to its end, name them with --without; otherwise look for a node's data, or add --accept-loss")
	}
	for name, why := range found.Unknown {
		done.Unasked[name] = why.Error()
	}
	return nil
}
