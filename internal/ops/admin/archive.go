package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/registry"
)

const (
	// probeWithin is how long a node has to answer, which includes its probe of a distant store.
	probeWithin = 10 * time.Second
	// The next node waits for restartWithin at most, while the last one starts afresh.
	restartWithin, restartPoll = 5 * time.Second, 100 * time.Millisecond
)

// ErrFewAdmins marks a move for which more admins must ask.
var ErrFewAdmins = errors.New("nothing has moved yet")

// ArchiveMove says what has come of a move.
type ArchiveMove struct {
	Moved []string `json:"moved"`
	// Unmoved says why each other node has not.
	Unmoved map[string]string `json:"unmoved"`
}

// MoveArchive binds the ledger to a bucket. It moves no node unless a quorum of validators can sign through that, and
// fails unless as many have then moved. The others follow those by themselves.
func (a *Admin) MoveArchive(ctx context.Context, place string, versioned bool) (ArchiveMove, error) {
	nodes := a.Ledger.Nodes
	trial := &memberv1.MoveArchiveRequest{Place: place, Versioned: versioned}
	answers, failures := make([]*memberv1.MoveArchiveResponse, len(nodes)), make([]error, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() { answers[i], failures[i] = a.askToMove(ctx, node, trial) })
	}
	seating, cancel := context.WithTimeout(ctx, probeWithin)
	defer cancel()
	seats, unseated := directory.InOffice(seating, directory.Of(a.network, a.Ledger).KeptIn(a.layout), a.Key())
	asking.Wait()
	editions := map[string]int64{}
	var lacking uint32
	for i, answer := range answers {
		if more := answer.GetLackingAdmins(); more > 0 {
			lacking, failures[i] = max(lacking, more), fmt.Errorf("%s waits for %d more admins", nodes[i].Name, more)
		} else if failures[i] == nil {
			editions[nodes[i].Name] = int64(answer.GetEdition())
		}
	}
	isQuorum := func(names []string) bool { return unseated == nil && seats.Count(names...) >= seats.Quorum() }
	if able := slices.Collect(maps.Keys(editions)); !isQuorum(able) && lacking > 0 {
		return ArchiveMove{}, fmt.Errorf("%w:\n%w", ErrFewAdmins, errors.Join(failures...))
	} else if !isQuorum(able) {
		return ArchiveMove{}, fmt.Errorf("nothing has moved, since too few validators could:\n%w",
			cmp.Or(errors.Join(failures...), unseated))
	}
	// A liar's edition may be any.
	reached, _ := seats.Reached(editions)
	edition := uint64(reached) + 1
	order := &memberv1.MoveArchiveRequest{Place: place, Versioned: versioned, Edition: edition}
	done := ArchiveMove{Unmoved: map[string]string{}}
	for i, node := range nodes {
		if failures[i] == nil && !answers[i].GetMoved() {
			failures[i] = a.moveNode(ctx, node, order, trial)
		}
		if failures[i] == nil {
			done.Moved = append(done.Moved, node.Name)
		} else {
			done.Unmoved[node.Name] = failures[i].Error()
		}
	}
	if !isQuorum(done.Moved) {
		return done, fmt.Errorf("only %d validators have moved:\n%w", seats.Count(done.Moved...),
			errors.Join(failures...))
	}
	return done, nil
}

// moveNode gives the node a moment to answer again, so that the ledger goes on meanwhile. Its restart may cut off its
// first answer.
func (a *Admin) moveNode(ctx context.Context, node netfile.Node, order, trial *memberv1.MoveArchiveRequest) error {
	answer, err := a.askToMove(ctx, node, order)
	moved := answer.GetMoved()
	ctx, cancel := context.WithTimeout(ctx, restartWithin)
	defer cancel()
	for (!answer.GetMoved() || !answer.GetRunning()) && wake.Sleep(ctx, restartPoll) {
		answer, _ = a.askToMove(ctx, node, trial) // A node that is starting may not answer.
		moved = moved || answer.GetMoved()
	}
	if moved {
		return nil
	}
	return errors.Join(fmt.Errorf("%s has not moved", node.Name), err)
}

func (a *Admin) askToMove(
	ctx context.Context, node netfile.Node, request *memberv1.MoveArchiveRequest,
) (*memberv1.MoveArchiveResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, probeWithin)
	defer cancel()
	link, err := directory.Dial(node, a.Key())
	if err != nil {
		return nil, err
	}
	defer link.Close()
	answer, err := link.MoveArchive(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", node.Name, err)
	}
	return answer, nil
}

// CheckNodes refuses a list of nodes that would take a ledger with no bucket off loopback.
func (a *Admin) CheckNodes(ctx context.Context, next *netfile.Ledger) error {
	current, err := a.Current(ctx)
	if err != nil {
		return err
	}
	versions := current.InForce()
	if current.Upgrade != nil {
		versions = versions.With(current.Upgrade.Versions)
	}
	return checkBucket(next, versions.Rules, a.Reports(ctx))
}

func checkBucket(l *netfile.Ledger, rules uint32, reports []Report) error {
	var lacking []string
	for _, report := range reports {
		if report.LacksBucket {
			lacking = append(lacking, report.Node)
		}
	}
	if rules < registry.GuardedRules || l.IsOnLoopback() || lacking == nil {
		return nil
	}
	return hint.Next(fmt.Errorf("nothing was sent: under rules %d a ledger off loopback needs off-site blocks in a "+
		"bucket, and there are none on %s", rules, hint.Some(lacking)),
		"first run `ferry admin archive %s https://HOST/BUCKET/PREFIX`", l.Name)
}
