package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/route"
)

// Nodes names those of a ledger, by whether their keys are on this machine.
type Nodes struct {
	Here      []string `json:"nodes"`
	Elsewhere []string `json:"elsewhere"`
}

// Restored is what Restore did.
type Restored struct {
	Height uint64 `json:"height"`
	// The nodes that are Here now have the data.
	Recovered
	// Replaced are the directories that keep what the nodes had before.
	Replaced []string `json:"replaced"`
	// Unasked says why each place that might have seen later blocks gave no answer.
	Unasked map[string]string `json:"unasked"`
	// Untold says why each node of another member that lacks the order does.
	Untold map[string]string `json:"untold,omitempty"`
	// Doubt says why the archive may have lacked the last blocks, if the operator has accepted that.
	Doubt string `json:"doubt,omitempty"`
}

// Source is what a ledger is restored from.
type Source struct {
	// From is a data directory, or else empty or the ledger's archive.
	From string
	// Order, if set, is carried out on the data. Every member must then answer.
	Order *Reseating
	// Without names the witnesses that need not answer.
	Without []string
	// AcceptLoss is the operator's word to go on with an archive that may lack blocks.
	AcceptLoss bool
	// SkipHistory leaves the old spans to the nodes' scrubbers.
	SkipHistory   bool
	OldValidators OldValidators
	// joined is the generation that the operator has named, or zero.
	joined Generation
}

// Restore gives a data directory, or one that it makes from the archive, to each node of a CometBFT ledger whose key is
// on this machine. They must all be stopped. It changes nothing if a watermark, its trace, a node, the archive or a
// peer ledger shows a later block, and never the source, unless that is one of those nodes' own. They enter the
// generation that is named, or if that is zero one that begins after the data's last block. The validators of a fenced
// ledger's other generations are stopped before the reading that counts.
func Restore(
	ctx context.Context, config Config, network *netfile.Network, l *netfile.Ledger, source Source,
	named Generation,
) (_ *Restored, err error) {
	if !l.Traits().Consensus {
		return nil, hint.Next(fmt.Errorf("ledger %s does not run on CometBFT", l.Name),
			"put its node's latest data directory in place, and start it")
	}
	var names Nodes
	local, err := localNodes(config, network, l, &names)
	if err != nil {
		return nil, err
	}
	release, err := excludeRecoveries(local)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := beginRecovery(local, source.OldValidators.Rehearsal, named); err != nil {
		return nil, err
	}
	for _, p := range local {
		defer func() {
			err = errors.Join(err, os.RemoveAll(filepath.Join(p.Layout.NodeData(p.Name), incomingDir)), handBack(p))
		}()
	}
	for _, p := range local {
		if err := p.heedFormerPlace(ctx); err != nil {
			return nil, err
		}
	}
	if err := prepareReseating(local[0], source); err != nil {
		return nil, err
	}
	source.joined = named
	r := &restoring{local: local, names: names, source: source, named: named}
	done, err := r.try(ctx)
	for errors.Is(err, errReadAgain) {
		if done, err = r.try(ctx); err != nil {
			err = fmt.Errorf("the old validators are now stopped, so the ledger needs a restore, but: %w", err)
		}
	}
	return done, err
}

// errReadAgain ends a try that has stopped validators, who may have attested more since it read.
var errReadAgain = errors.New("the source must be read again")

// restoring is what the tries of one Restore share.
type restoring struct {
	local  []*process
	names  Nodes
	source Source
	named  Generation
	// stopper is nil until a try has passed its checks.
	stopper *Stopper
	// rebuilt and end describe the copy that the last try has made from the archive, unless an order has changed that.
	rebuilt reading
	end     comet.End
}

// stopOthers follows the last check of a try, and comes before its first change to a node.
func (r *restoring) stopOthers(ctx context.Context, q inquiry, found finding, done *Restored) (err error) {
	if r.stopper == nil {
		r.stopper = newStopper(ctx, r.local[0], purpose{"restore", r.named, q.order != nil}, q.data)
	}
	if done.Generation, err = r.stopper.toEnter(ctx, done.Generation, r.named); err != nil {
		return err
	}
	if err := q.checkUnusedOrder(ctx, found, done.Generation); err != nil {
		return err
	}
	known := takeover{word: r.source.OldValidators, heard: found.hasMember()}
	again, err := r.stopper.takeOver(ctx, r.local, known, &done.Recovered, !r.named.IsZero())
	if again {
		return errReadAgain
	} else if err == nil && r.named.IsZero() {
		err = r.stopper.declareWhole(ctx, done.Generation)
	}
	return err
}

// try reads the source, checks it, and gives it to the nodes.
func (r *restoring) try(ctx context.Context) (*Restored, error) {
	local, source, named, from := r.local, r.source, r.named, r.source.From
	done := &Restored{Recovered: Recovered{Nodes: r.names}, Unasked: map[string]string{}}
	takers := slices.DeleteFunc(slices.Clone(local), func(p *process) bool {
		return isSameDir(p.Layout.NodeData(p.Name), from)
	})
	// Opening a store writes to it, so the first taker's copy is the one that is read.
	reader := append(slices.Clone(takers), local...)[0]
	end, err := r.readSource(ctx, reader)
	if err != nil {
		return nil, err
	}
	defer end.release()
	if err := checkReal(reader, end.Generation); err != nil {
		return nil, err
	}
	reader.learnMembers(end.Registry)
	if err := reader.proceed(source.Without); err != nil {
		return nil, err
	}
	copied := filepath.Join(reader.Layout.NodeData(reader.Name), incomingDir)
	// Why the archive cannot be read is better told by the question below.
	hasArchive := end.archived || !reader.isAbsent(archiveName(reader.Ledger))
	unshelved := restoreSightings(ctx, reader, takers, copied, hasArchive)
	tip := end.Tip
	done.Height = tip.Height
	var remembered error
	var nodes []comet.Stopped
	retracted := map[*process]*watermark.File{}
	for _, p := range local {
		signed, err := openWatermark(p)
		if err != nil {
			return nil, err
		}
		defer signed.Close()
		mark, givenUp := signed.Mark(), end.givenUp
		if end.abandoned.Excuses(p.openings(), mark.Height, mark.Digest) {
			mark, givenUp, retracted[p] = signed.Previous(), mark.Height, signed
		}
		if err := checkNotPast(p, mark.Height, tip, slices.Contains(takers, p)); err != nil {
			return nil, err
		}
		remembered = cmp.Or(remembered, checkNotTraced(p, signed, tip, givenUp))
		nodes = append(nodes, comet.Stopped{Name: p.Name, Config: storedConfig(p), Mark: mark})
	}
	// A proof says more than a trace, which may be of a false history.
	question := inquiry{asker: local[0], stopped: done.Here, data: end.End, named: named, archiveRead: end.archived}
	question.order, question.notes = source.Order, notesAt(reader, copied)
	accepted := named.Lossy || end.archived && source.AcceptLoss
	question.lossy, question.inherited = accepted || end.Generation.Lossy && end.IsBaseOf(end.Generation), !accepted
	question.trustsArchive = end.archived && end.doubt == nil && !question.lossy
	found, err := question.ask(ctx)
	// Validators that still run have always gone on during the reading, so only one that follows their stop can count.
	refusal, isFirstReading := question.checkNoneSawPast(found, err, done), r.stopper == nil && named.IsZero()
	isOutrun := err == nil && cmp.Or(refusal, end.doubt) != nil && end.archived && isFirstReading &&
		!reader.isRehearsal() && question.isOutrun(ctx, found.Proof)
	if isOutrun {
		found, end.doubt = found.withoutLaterBlocks(), nil
		refusal = question.checkNoneSawPast(found, nil, done)
	}
	if err := cmp.Or(refusal, remembered, unshelved); err != nil {
		return nil, err
	}
	if !end.archived && hasArchive && !reader.isRehearsal() {
		if err := checkNoRival(ctx, reader, copied, end.End); err != nil {
			return nil, hint.Next(err, "restore from the archive by leaving out the directory; only if the archive's "+
				"history is false, use `ferry vouch`")
		}
	}
	if end.doubt != nil {
		if done.Doubt = end.doubt.Error(); !source.AcceptLoss {
			return nil, hint.Next(fmt.Errorf("the archive ends at block %d, but %w", tip.Height, end.doubt),
				"restore from a node's data if any is left; otherwise add --accept-loss, and have apps send their "+
					"latest calls again, under the same keys")
		}
	}
	if source.Order != nil {
		r.rebuilt = reading{}
		if end.Place, err = reseat(reader, copied, source.Order, named); err != nil {
			return nil, err
		}
		done.Height = end.Height
	}
	if done.Generation, err = comet.AfterRestore(nodes, end.Place, named); err != nil {
		return nil, hint.Next(err, "restore from data of the true history, and move aside the watermark of a false one")
	}
	if data := question.data; named.IsZero() {
		done.Generation.Rehearsal = reader.isRehearsal()
		if done.Generation.Lossy = question.lossy; data.Generation.Lossy && data.Height > data.Generation.Height {
			done.Generation.LostBeforeMs = data.TimeMs
		}
	}
	if !r.rebuilt.kept {
		if err := completeHistory(ctx, reader, takers, end.archived); err != nil {
			return nil, err
		}
	}
	if err := r.stopOthers(ctx, question, found, done); err != nil {
		return nil, err
	} else if isOutrun {
		return nil, errReadAgain
	}
	if err := giveCopies(takers, done); err != nil {
		return nil, err
	}
	if err := forgetTraced(local, end.givenUp); err != nil {
		return nil, err
	}
	for p, signed := range retracted {
		if err := retract(p, signed); err != nil {
			return nil, fmt.Errorf("take a block that was never attested out of the watermark of %s: %w", p.Name, err)
		}
	}
	// The source may be a node's own data, whose last block must be run in the generation that decided it.
	for _, node := range nodes {
		if isSameDir(node.Config.DataDir, from) {
			if _, err := comet.EndOf(node.Config); err != nil {
				return nil, fmt.Errorf("read the data of %s: %w", node.Name, err)
			}
			if source.Order != nil {
				if _, err := reseat(reader, from, source.Order, done.Generation); err != nil {
					return nil, err
				}
			}
		}
	}
	if err := enterAll(nodes, done.Generation); err != nil {
		return nil, err
	}
	dismisser, _ := newDismisser(ctx, local, source.Order, done.Generation) // Each node signs again when it starts.
	if untold := dismisser.tell(ctx); source.Order != nil {
		done.Untold = untold
	}
	if err := dismisser.keepUntold(); err != nil {
		return nil, fmt.Errorf("note the members that lack the order: %w", err)
	}
	return done, nil
}

// staged is a source of which a node has a copy in its incomingDir.
type staged struct {
	comet.End
	// archived says that it was rebuilt from the archive, and doubt is as rebuild gives it.
	archived bool
	doubt    error
	// givenUp is zero, or the next block if the archive shows that it was begun and the operator accepts its loss.
	givenUp uint64
	// abandoned is zero in a rehearsal, which stops no validator.
	abandoned offsite.Abandoned
	release   func()
}

func (r *restoring) readSource(ctx context.Context, reader *process) (s staged, err error) {
	source, named := r.source, r.named
	if s.archived, err = isArchive(reader, source.From); err != nil {
		return s, err
	} else if !s.archived {
		s.End, s.release, err = readCopy(reader, source.From)
		return s, hint.Next(err, "name the data directory of one of its nodes, such as %s, with that node stopped",
			reader.Layout.NodeData(reader.Ledger.Nodes[0].Name))
	}
	known := map[uint64][]route.Hash{named.Height: {named.Commitment}}
	for _, p := range r.local {
		file, err := openWatermark(p)
		if err != nil {
			return s, err
		}
		mark := file.Mark()
		known[mark.Height] = append(known[mark.Height], mark.Digest)
		if err := file.Close(); err != nil {
			return s, err
		}
	}
	signed := func(height uint64, commitment route.Hash) bool { return slices.Contains(known[height], commitment) }
	cfg := storedConfig(reader)
	cfg.DataDir, s.release = filepath.Join(cfg.DataDir, incomingDir), func() {}
	if r.rebuilt, err = rebuild(ctx, reader, cfg.DataDir, signed, source, r.rebuilt); err == nil && !r.rebuilt.kept {
		r.end, err = comet.EndOf(cfg)
	}
	if s.End, s.doubt = r.end, r.rebuilt.Doubt; !reader.isRehearsal() {
		s.abandoned = r.rebuilt.Abandoned
	}
	if source.AcceptLoss && (r.rebuilt.IsNextUnproved() || s.abandoned.Height == s.Height+1) {
		s.givenUp = s.Height + 1
	}
	return s, err
}

// openWatermark keeps a node from starting until the file is closed.
func openWatermark(p *process) (*watermark.File, error) {
	signed, err := watermark.Open(vfs.Default, p.Layout.Watermark(p.Name), true)
	return signed, hint.Next(err, "stop %s, and run this again", p.Name)
}

// readCopy stages a node's copy of the source, and returns where that ends. No node can open the source until release.
func readCopy(p *process, from string) (end comet.End, release func(), err error) {
	noBlock := fmt.Errorf("%s holds no block of ledger %s", from, p.Ledger.Name)
	if _, err := os.Stat(filepath.Join(from, filepath.Dir(storeLock))); errors.Is(err, fs.ErrNotExist) {
		return end, nil, noBlock
	}
	if release, err = holdStill(from); err != nil {
		return end, nil, err
	}
	dir := p.Layout.NodeData(p.Name)
	if err = stage(dir, from); err == nil {
		staged := storedConfig(p)
		staged.DataDir = filepath.Join(dir, incomingDir)
		end, err = comet.EndOf(staged)
	}
	if err == nil && end.Height > 0 {
		return end, release, nil
	}
	release()
	if err != nil {
		return end, nil, fmt.Errorf("read a copy of %s: %w", from, err)
	}
	return end, nil, noBlock
}

// giveCopies installs the copy that the first of the nodes has staged, on each of them.
func giveCopies(takers []*process, done *Restored) error {
	var staging sync.WaitGroup
	unstaged := make([]error, len(takers))
	for i := 1; i < len(takers); i++ {
		from := filepath.Join(takers[0].Layout.NodeData(takers[0].Name), incomingDir)
		staging.Go(func() { unstaged[i] = stage(takers[i].Layout.NodeData(takers[i].Name), from) })
	}
	staging.Wait()
	for i, p := range slices.Backward(takers) {
		var replaced string
		err := unstaged[i]
		if err == nil {
			replaced, err = install(p.Layout.NodeData(p.Name))
		}
		if err != nil {
			return hint.Next(fmt.Errorf("copy the data to %s: %w", p.Name, err), "remove the cause, and run this again")
		}
		if replaced != "" {
			done.Replaced = slices.Insert(done.Replaced, 0, replaced)
		}
	}
	return nil
}

func localNodes(config Config, network *netfile.Network, l *netfile.Ledger, names *Nodes) ([]*process, error) {
	fixed := new(latest)
	fixed.set(network)
	var local []*process
	for _, place := range network.Processes() {
		if place.Role != netfile.RoleLedger || place.Ledger.Name != l.Name {
			continue
		}
		path := config.Layout.ProcessKey(place.Name)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			names.Elsewhere = append(names.Elsewhere, place.Name)
			continue
		}
		key, err := identity.LoadKeyFor(path, place.Key)
		if err != nil {
			return nil, hint.Next(err, "put back the key that the network file names for %s", place.Name)
		}
		p := &process{Config: config, Process: place, Network: network, Latest: fixed, PrivateKey: key}
		if err := checkState(p); err != nil {
			return nil, err
		}
		local, names.Here = append(local, p), append(names.Here, p.Name)
	}
	if len(local) == 0 {
		return nil, hint.Next(fmt.Errorf("no node of ledger %s has its key in %s", l.Name, config.Layout.Keys),
			"put the nodes' keys back from their backup, or name their directory with --keys; a node that was added "+
				"later is listed only in network.records, so put that back too, or run `ferry member fetch` with "+
				"another member's address and fingerprint")
	}
	return local, nil
}
