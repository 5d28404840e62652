package process

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/hindsight"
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
}

// ask returns once each witness has answered or had its time, which for the archive is as long as it takes to read.
func (q inquiry) ask(ctx context.Context) (last hindsight.Finding, _ error) {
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
	search, err := hindsight.Open(vfs.Default, state, p.Verifiers, witnesses{p, past, live.Of(siblings), known}.list)
	if err != nil {
		return last, err
	}
	// A new machine has no record of a vouch, but the data does.
	tip := q.data.Tip
	tip.GenesisMs = max(tip.GenesisMs, known.VouchedMs)
	err = search.Run(ctx, tip, func(found hindsight.Finding) bool {
		last = found
		return slices.ContainsFunc(found.Unheard, func(u hindsight.Unheard) bool {
			return found.Proof == nil && u.Role == hindsight.Archive && errors.Is(u.Why, hindsight.ErrNotYet)
		})
	})
	return last, errors.Join(err, ctx.Err())
}

// checkNoneSawPast refuses data that a witness has seen past, or that the archive may have. The nodes wait for the
// members when they start, but new validators take no attestation of the former ones for proof. So before an order is
// carried out, every member must answer too.
func checkNoneSawPast(ctx context.Context, q inquiry, order *Reseating, done *Restored) error {
	found, err := q.ask(ctx)
	if found.Proof != nil {
		return hint.Next(errors.New(found.Proof.Explain(q.data.Height)), findLater)
	} else if err != nil {
		return err
	}
	needed := hindsight.Only(found.Unheard, func(u hindsight.Unheard) bool {
		return u.Role == hindsight.Archive || u.Role == hindsight.Member && order != nil ||
			u.Role == hindsight.Sibling && u.Objects()
	})
	if objecting := hindsight.Only(needed, hindsight.Unheard.Objects); len(objecting) > 0 {
		return hint.Next(fmt.Errorf("this data ends at block %d, and is called old by %s", q.data.Height,
			hindsight.Describe(objecting)), "restore from that node's data, or from the archive by leaving out the "+
			"directory; only if that is a lie, name the liar with --without")
	} else if len(needed) > 0 {
		return hint.Next(fmt.Errorf("not every witness has said that it saw no later block: there is no such word "+
			"from %s", hindsight.Describe(needed)),
			"start or reconnect them, or name those that are absent with --without here, and again to `ferry proceed`")
	}
	for name, why := range found.Unknown {
		done.Unasked[name] = why.Error()
	}
	return nil
}
