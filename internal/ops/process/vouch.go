package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
)

// Generation is what a recovery of a CometBFT ledger begins.
type Generation = generation.Generation

// Recovered says which nodes a recovery has reached, and the generation that they are in if the ledger has those.
type Recovered struct {
	Nodes
	Generation Generation `json:"generation,omitzero"`
	// Unstopped says why the old validators may still be able to confirm calls.
	Unstopped string `json:"unstopped,omitempty"`
}

// Vouch records, for each node of a ledger whose key is on this machine, that its data is the ledger's latest. They
// must all be stopped. On CometBFT they enter the generation that is named, or if that is zero one that begins after
// the last block that any of them has. The validators of a fenced ledger's other generations are stopped. Unless
// acceptLoss is set, it begins none that lacks a block of the archive's.
func Vouch(
	ctx context.Context, config Config, network *netfile.Network, l *netfile.Ledger, named Generation,
	old OldValidators, acceptLoss bool,
) (_ *Recovered, err error) {
	if l.TrustRoot != nil {
		return nil, errors.New("an attached ledger keeps its own blocks, and its adapters look for no later ones")
	}
	if !l.Traits().Consensus && !named.IsZero() {
		return nil, hint.Next(fmt.Errorf("ledger %s has no generations", l.Name), "leave out --generation")
	}
	if !l.Traits().Consensus && old.Rehearsal {
		return nil, hint.Next(fmt.Errorf("ledger %s has no generations, so it cannot be rehearsed", l.Name),
			"leave out --rehearsal only if this data is to be the real ledger's")
	}
	done := new(Recovered)
	local, err := localNodes(config, network, l, &done.Nodes)
	if err != nil {
		return nil, err
	}
	release, err := excludeRecoveries(local)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := beginRecovery(local, old.Rehearsal, named); err != nil {
		return nil, err
	}
	nodes, traces := make([]comet.Stopped, len(local)), make([][]string, len(local))
	for i, p := range local {
		defer func() { err = errors.Join(err, handBack(p)) }()
		nodes[i] = comet.Stopped{Name: p.Name, Config: storedConfig(p)}
		var held io.Closer
		if nodes[i].Mark, held, err = holdWatermark(p.Layout.Watermark(p.Name)); err != nil {
			return nil, hint.Next(err, "stop %s, and run this again", p.Name)
		}
		defer held.Close()
		if traces[i] = tracesOf(p); len(traces[i]) == 0 {
			return nil, hint.Next(errors.New("there is no directory in memory to leave word in"),
				"set $FERRY_MEMORY to one, for this command and for %s", p.Name)
		}
	}
	vouchedMs := time.Now().UnixMilli()
	if l.Traits().Consensus {
		if done.Generation, err = comet.AfterVouch(nodes, named, vouchedMs); err != nil {
			return nil, hint.Next(err, "move aside the data directory and the watermark of each node here whose "+
				"history is false or damaged, and leave out --generation only where the latest true data is")
		}
		done.Generation.Rehearsal = old.Rehearsal
		if named.IsZero() && done.Generation.Height == 0 && len(done.Elsewhere) > 0 {
			return nil, hint.Next(errors.New("no node on this machine has any block"),
				"run this first where the latest true data is; only to give up every block of %s, add --generation %s",
				l.Name, done.Generation)
		}
		if err := stopDisowned(ctx, local, nodes, named, old, acceptLoss, done); err != nil {
			return nil, err
		}
		if err := enterAll(nodes, done.Generation); err != nil {
			return nil, err
		}
		vouchedMs = done.Generation.VouchedMs
	}
	for i, p := range local {
		word := watermark.Word{TimeMs: vouchedMs, Marked: nodes[i].Mark.Height}
		if err := hindsight.Vouch(vfs.Default, p.Layout.NodeState(p.Name), word, traces[i]...); err != nil {
			return nil, err
		}
	}
	return done, nil
}

// stopDisowned looks at the archive again once it has stopped validators, who may have attested more meanwhile.
func stopDisowned(
	ctx context.Context, local []*process, nodes []comet.Stopped, named Generation, old OldValidators, acceptLoss bool,
	done *Recovered,
) (err error) {
	var latest comet.End
	var dir string
	for _, node := range nodes {
		if end, err := comet.EndOf(node.Config); err != nil {
			return err
		} else if end.Height >= latest.Height {
			latest, dir = end, node.Config.DataDir
		}
	}
	checkKept := func() error {
		if acceptLoss || old.Rehearsal || !named.IsZero() {
			return nil
		}
		return hint.Next(cmp.Or(checkNoLater(ctx, local[0], latest), checkNoRival(ctx, local[0], dir, latest)),
			"vouch where the latest data is, or run `ferry restore`, which loses nothing; only to give up the calls "+
				"of a false history, add --accept-loss")
	}
	if err := checkKept(); err != nil {
		return err
	}
	stopper := newStopper(ctx, local[0], purpose{command: "vouch", joined: named}, latest)
	if done.Generation, err = stopper.toEnter(ctx, done.Generation, named); err != nil {
		return err
	}
	if again, err := stopper.takeOver(ctx, local, takeover{word: old}, done, !named.IsZero()); !again {
		return err
	} else if err := checkKept(); err != nil {
		return fmt.Errorf("the old validators are now stopped, but: %w", err)
	}
	return nil
}

func enterAll(nodes []comet.Stopped, g Generation) error {
	for _, node := range nodes {
		if err := comet.Enter(node.Config, g, node.Mark.Height); err != nil {
			return hint.Next(fmt.Errorf("%s: %w", node.Name, err), "remove the cause, and run this again")
		}
	}
	return nil
}

// holdWatermark keeps a node from starting. A watermark that cannot be read has height zero, and is left as it is.
func holdWatermark(path string) (mark watermark.Mark, held io.Closer, err error) {
	if signed, err := watermark.Open(vfs.Default, path, false); err == nil {
		return signed.Mark(), signed, nil
	}
	held, err = watermark.Lock(vfs.Default, path)
	return mark, held, err
}
