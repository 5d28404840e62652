package directory

import (
	"context"
	"crypto"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/route"
)

// Ledger says where to ask, and whose word counts. With no Origin the nodes are a named set.
type Ledger struct {
	Nodes  []netfile.Node
	Origin light.Origin
	// Held are the validator keys of a caller that is a node, and does not serve yet. They count towards a quorum.
	Held []crypto.Signer
}

// Of returns one of a network's ledgers. It keeps no anchor.
func Of(network *netfile.Network, l *netfile.Ledger) Ledger {
	return Ledger{Nodes: l.Nodes, Origin: light.OriginOf(network.Name, l)}
}

// KeptIn returns the ledger with its anchor among a machine's files.
func (l Ledger) KeptIn(layout netfile.Layout) Ledger {
	l.Origin = l.Origin.KeptIn(layout)
	return l
}

// A poll has the answers of a ledger's nodes.
type poll[Answer any] struct {
	// seated has one for each seat of the set that answered, and is empty unless that set is in office.
	all, seated []*Answer
	set         light.Set
}

// askSeats is AskEach, and hears on the same links who holds the seats. It returns the failures too. If suffices is
// set, it waits for no other node once that holds of the answers so far.
func askSeats[Answer any](ctx context.Context, l Ledger, key crypto.Signer,
	ask func(context.Context, *Link) (*Answer, error), suffices func(poll[Answer]) bool,
) (poll[Answer], error) {
	config := light.Config{Origin: l.Origin, Verifiers: attest.NewVerifiers()}
	for _, node := range l.Nodes {
		config.Names = append(config.Names, node.Name)
	}
	trust, asked := light.New(config), time.Now()
	var mu sync.Mutex
	// A node that is catching up has a word and no answer.
	words, answers := make([]*light.Word, len(l.Nodes)), make([]*Answer, len(l.Nodes))
	words = append(words, trust.OwnWord(ctx, l.Held))
	judge := func() (poll[Answer], error) {
		heard := slices.DeleteFunc(slices.Clone(words), func(word *light.Word) bool { return word == nil })
		set, err := trust.Judge(asked, heard)
		return pollOf(l.Nodes, answers, set), err
	}
	asking, stop := context.WithCancel(ctx)
	defer stop()
	_, failures := AskEach(asking, l.Nodes, key, func(ctx context.Context, link *Link) (*Answer, error) {
		node := light.Node{Name: l.Nodes[link.place].Name, Key: l.Nodes[link.place].Key}
		word, _ := trust.Hear(ctx, node, link.office) // Without one it has no seat.
		answer, err := ask(ctx, link)
		mu.Lock()
		defer mu.Unlock()
		if words[link.place] = word; err != nil {
			return nil, err
		}
		if answers[link.place] = answer; suffices != nil {
			if p, err := judge(); err == nil && suffices(p) {
				stop()
			}
		}
		return answer, nil
	})
	p, err := judge()
	if err == nil && len(p.seated) < min(len(p.all), p.set.Enough()) {
		err = errors.New("too few of the nodes that answer hold a seat")
	}
	if err != nil {
		err = connect.NewError(connect.CodeUnavailable, err.Error()).WithCause(err)
	}
	return p, errors.Join(err, failures)
}

// InOffice returns who holds a ledger's seats. That takes a quorum of its validators, and no new block.
func InOffice(ctx context.Context, l Ledger, key crypto.Signer) (light.Set, error) {
	p, err := askSeats(ctx, l, key, func(context.Context, *Link) (*struct{}, error) { return &struct{}{}, nil }, nil)
	if len(p.seated) < p.set.Quorum() {
		return light.Set{}, errors.Join(errors.New("too few validators answer"), err)
	}
	return p.set, nil
}

func pollOf[Answer any](nodes []netfile.Node, answers []*Answer, set light.Set) poll[Answer] {
	p := poll[Answer]{set: set}
	var names []string
	for i, answer := range answers {
		if answer == nil {
			continue
		}
		p.all, names = append(p.all, answer), append(names, nodes[i].Name)
		if set.Count(names...) > len(p.seated) {
			p.seated = append(p.seated, answer)
		}
	}
	return p
}

// RootsNamed returns the trust root that each node says its ledger has, even if it is halted. Nothing vouches for them.
func RootsNamed(ctx context.Context, nodes []netfile.Node) (untrusted []route.TrustRoot) {
	named, _ := AskEach(ctx, nodes, nil, func(ctx context.Context, link *Link) (*route.TrustRoot, error) {
		answer, err := link.Exchange(ctx, &memberv1.ExchangeRequest{Roots: true, Stored: true})
		if err != nil {
			return nil, err
		}
		root, err := route.DecodeTrustRoot(answer.GetRoots()[answer.GetLedger()])
		return &root, err
	})
	for _, root := range named {
		if root != nil {
			untrusted = append(untrusted, *root)
		}
	}
	return untrusted
}
