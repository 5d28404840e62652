package directory

import (
	"bytes"
	"context"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/member"
)

const (
	// pollEvery is how often a process looks at its files, and asks its own ledger unless that keeps a vigil.
	// Linux gives a user 128 inotify instances, fewer than one machine may have processes.
	pollEvery = wake.Beat
	// Spreading is how long a ledger's processes may take to hear of its record.
	Spreading = 2*pollEvery + time.Second
	// handshakesPerPoll is about the most that a process spends, on average, because one node was silent.
	handshakesPerPoll = 4
	// A relay turns to another ledger once in so many polls, or in quietPolls while it knows of no record.
	gossipPolls = 3
	quietPolls  = 15
)

// Config describes the process that follows.
type Config struct {
	// File is the network file. Network is what Load returned for it, and Stamp was taken before that.
	File    string
	Network *netfile.Network
	Stamp   netfile.Stamps
	// Name and Key are the process's own, and Listen is where a node listens, if not on its address.
	Name   string
	Key    crypto.Signer
	Listen string
	// Relay says that the process spreads records. What it keeps on disk is then only for relays.
	Relay  bool
	Logger *slog.Logger
	// Changed gets each later network.
	Changed func(*netfile.Network)
	// Read, if set, is told after each look at the files why they could not be read, or nil.
	Read func(error)
}

type endpoint struct {
	address string
	key     identity.PublicKey
}

type follower struct {
	Config
	// trusted is Network with the approved records laid over it, and current has those that were heard too.
	trusted, current *netfile.Network
	// approved are the records of the process's own ledger, and heard the later ones that others had.
	approved, heard map[string]*member.Record
	// ids are those of current's records.
	ids   []uint64
	links map[endpoint]*Link
	// approvedIDs also has the unsigned records that Network stands for, of which approved needs no second copy.
	approvedIDs map[string]uint64
	// digests has what each node of its own ledger gave when it had no record beyond those approved.
	digests map[endpoint][]byte
	// vigils last while nodes hold the process's requests.
	vigils  map[endpoint]context.Context
	waiting sync.WaitGroup
	// failedItself is when a node last got no answer at its own address.
	failedItself time.Time
	// While no node answers a poll, all are asked together ever more rarely. The last rest ends at poll restsUntil.
	rest, restsUntil int
	// glance is the last at the files, and settled says that a full look has followed the one at which it changed.
	glance  netfile.Glance
	settled bool
	// kept says that the approved records are on disk.
	kept bool
	// noted is the last network whose records a relay has noted.
	noted *netfile.Network
	// answered is the last list of its own ledger's nodes at which the process got an answer.
	answered []netfile.Node
	// contact is the node with which a relay last swapped records, unless that failed.
	contact *contact
	// complaints holds the last failure of each task, so that one which lasts is logged once.
	complaints map[string]string
}

func newFollower(config Config) *follower {
	return &follower{
		Config: config, trusted: config.Network, current: config.Network,
		approved: map[string]*member.Record{}, heard: map[string]*member.Record{},
		approvedIDs: map[string]uint64{}, digests: map[endpoint][]byte{},
		links: map[endpoint]*Link{}, complaints: map[string]string{}, vigils: map[endpoint]context.Context{},
	}
}

// Follow tells of every change to the network until ctx ends. What it cannot read changes nothing, and is tried again.
func Follow(ctx context.Context, config Config) {
	f := newFollower(config)
	defer f.waiting.Wait()
	defer f.closeLinks(nil)
	if f.Relay {
		f.recall()
	}
	for poll := 1; poll == 1 || wake.Sleep(ctx, wake.NextBeat()); poll++ {
		err := f.reload(poll)
		f.complain("ignoring the network file until it can be read", err)
		if f.Read != nil {
			f.Read(err)
		}
		f.askHome(ctx, poll)
		if f.Relay {
			if f.gossip(ctx, poll); f.answered == nil && f.contact == nil {
				f.askNoted(ctx, poll)
			}
			f.complain("cannot note members' records, so a restart begins with older addresses", f.note())
		} else {
			f.complain("cannot keep members' records, so a restart begins with older addresses", f.keep())
		}
	}
}

func (f *follower) complain(task string, err error) {
	if err == nil {
		delete(f.complaints, task)
	} else if f.complaints[task] != err.Error() {
		f.complaints[task] = err.Error()
		f.Logger.Error(task, "error", err)
	}
}

// reload notes the stamp only once the file has been read, so a failure that passes needs no edit.
func (f *follower) reload(poll int) (err error) {
	glance := netfile.GlanceAt(f.File)
	if glance == f.glance && f.settled && poll%quietPolls != 0 {
		return nil
	}
	defer func() { f.glance, f.settled = glance, glance == f.glance && err == nil }()
	stamp := netfile.Stamp(f.File)
	if stamp.Equal(f.Stamp) {
		return nil
	}
	network, err := f.Network.Reload(f.File, f.Stamp, stamp)
	if err != nil {
		return err
	}
	if network.Name != f.Network.Name {
		return fmt.Errorf("it is for the network %q, not %q", network.Name, f.Network.Name)
	}
	f.retainDropped(network)
	f.Network, f.Stamp, f.kept = network, stamp, false
	f.trusted = network.With(sorted(f.approved)...)
	f.rebuild()
	return nil
}

// retainDropped puts in approved the records that Network stands for, and that the next one does not.
func (f *follower) retainDropped(next *netfile.Network) {
	keys := map[string]identity.PublicKey{}
	for _, listed := range next.Members {
		keys[listed.Name] = listed.Key
	}
	for _, m := range f.Network.Members {
		if _, approved := f.approvedIDs[m.Name]; approved && f.approved[m.Name] == nil && keys[m.Name] != m.Key {
			f.approved[m.Name] = f.Network.Record(m.Name)
		}
	}
}

// approve takes records that the process may trust, unless it has later ones.
func (f *follower) approve(records ...*member.Record) {
	changed, written := map[string]*member.Record{}, sync.OnceValue(func() []uint64 { return Held(f.Network) })
	for _, record := range records {
		if held := f.approved[record.Name]; held == nil || !errors.Is(record.Follows(held), member.ErrOld) {
			f.approved[record.Name], changed[record.Name], f.kept = record, record, false
			f.approvedIDs[strings.Clone(record.Name)] = record.ID() // The name shares the whole record's memory.
			clear(f.digests)
			if held == nil && record.Number == 0 && slices.Contains(written(), f.approvedIDs[record.Name]) {
				delete(f.approved, record.Name)
			}
		}
	}
	if records = sorted(changed); f.trusted.With(records...) != f.trusted {
		f.trusted = f.trusted.Undo(f.Network, slices.Collect(maps.Keys(changed))...).With(records...)
		f.rebuild()
	}
}

// rebuild follows a change to trusted or heard.
func (f *follower) rebuild() {
	maps.DeleteFunc(f.heard, func(_ string, record *member.Record) bool { return !follows(f.trusted, record) })
	if network := f.trusted.With(sorted(f.heard)...); network != f.current {
		f.current, f.ids = network, nil
		f.Changed(network)
	}
}

func sorted(records map[string]*member.Record) (list []*member.Record) {
	for _, name := range slices.Sorted(maps.Keys(records)) {
		list = append(list, records[name])
	}
	return list
}

func follows(network *netfile.Network, record *member.Record) bool {
	if record.Number == 0 {
		return false // This spares writing out the file's record, which a start would do for each member and node.
	}
	present := network.Record(record.Name)
	return present != nil && record.Succeeds(present) == nil
}

func (f *follower) keep() (err error) {
	if !f.kept {
		err = Keep(f.File, f.Network, sorted(f.approved))
		f.kept = err == nil
	}
	return err
}

func (f *follower) isOf(l netfile.Ledger) bool {
	return l.Gateway(f.Name) != nil || member.Owns(l.Name, f.Name)
}

// origin is that of the process's own ledger, which it must have.
func (f *follower) origin() light.Origin {
	ledgers := slices.Concat(f.trusted.Ledgers, f.current.Ledgers)
	origin := light.OriginOf(f.current.Name, &ledgers[slices.IndexFunc(ledgers, f.isOf)])
	if f.Relay {
		return origin
	}
	return origin.KeptIn(netfile.Layout{File: f.File})
}

// home lists the nodes of the process's own ledger in a network, if it has one.
func (f *follower) home(network *netfile.Network) []netfile.Node {
	for _, l := range network.Ledgers {
		if !f.isOf(l) {
			continue
		}
		l.Nodes = slices.Clone(l.Nodes)
		if own := l.Node(f.Name); own != nil && f.Listen != "" {
			own.Inner.Address = f.Listen
		}
		return l.Nodes
	}
	return nil
}

// askHome turns to nodes that a relay has only heard of when those that it knew are gone. A thief with the
// record key could otherwise keep it from ever hearing of the next key. Last it tries those that answered before,
// since a node whose new address was mistyped stays on its old one, and gets the correction there.
func (f *follower) askHome(ctx context.Context, turn int) {
	choices := [][]netfile.Node{f.home(f.trusted), f.home(f.current), f.answered}
	if len(choices[0]) == 0 {
		return
	}
	f.closeLinks(slices.Concat(choices...))
	same := func(a, b []netfile.Node) bool { return slices.EqualFunc(a, b, netfile.Node.Same) }
	for _, nodes := range slices.CompactFunc(choices, same) {
		if len(nodes) > 0 && f.askNodes(ctx, nodes, turn) {
			f.answered = nodes
			return
		}
	}
	f.askHeard(ctx, f.askAbroad(ctx, choices[0], turn), turn)
}

// askHeard turns to nodes that the process's own ledger is said to have now.
func (f *follower) askHeard(ctx context.Context, heard []netfile.Node, turn int) {
	own := f.home(f.trusted)
	if moved := moved(own, heard); moved != nil && f.askNodes(ctx, moved, turn) {
		f.answered = moved
	} else if len(heard) > 0 && !slices.EqualFunc(heard, own, netfile.Node.Same) {
		f.askSuccessors(ctx, heard)
	}
}

// askSuccessors turns to nodes that only another ledger has named. A thief with the record key could have listed them,
// so nothing counts but the word of validators in office.
func (f *follower) askSuccessors(ctx context.Context, heard []netfile.Node) {
	if origin := f.origin(); len(origin.Roots) > 0 {
		// Too few answers have no records.
		answers, _ := Exchange(ctx, Ledger{Nodes: heard, Origin: origin}, f.Key, f.fromStores())
		f.approve(answers.Records()...)
	}
}

// askAbroad asks one node of another ledger, in turn, which nodes the process's own ledger has now.
func (f *follower) askAbroad(ctx context.Context, own []netfile.Node, turn int) []netfile.Node {
	others := slices.DeleteFunc(slices.Clone(f.trusted.Ledgers), func(l netfile.Ledger) bool {
		return l.Retired || l.Node(own[0].Name) != nil
	})
	if len(others) == 0 || len(f.trusted.Members) == 0 {
		return nil
	}
	nodes := others[turn%len(others)].Nodes
	answers, _ := Exchange(ctx, Ledger{Nodes: []netfile.Node{nodes[turn/len(others)%len(nodes)]}}, f.Key,
		&memberv1.ExchangeRequest{Held: Held(f.trusted)}) // The next turn asks another.
	return f.home(f.trusted.With(answers.Later(f.trusted)...))
}

// moved returns the known nodes at the addresses that were heard of, or nil if none has changed. They keep their keys,
// so a false address leads to nobody.
func moved(own, heard []netfile.Node) []netfile.Node {
	moved := slices.Clone(own)
	for i, node := range moved {
		if at := slices.IndexFunc(heard, func(n netfile.Node) bool { return n.Key == node.Key }); at >= 0 {
			moved[i].Address = heard[at].Address
		}
	}
	if slices.EqualFunc(own, moved, netfile.Node.Same) {
		return nil
	}
	return moved
}

// askNodes asks one node in turn whether anything is new, and all of them only if so. It reports whether they answered.
func (f *follower) askNodes(ctx context.Context, nodes []netfile.Node, turn int) bool {
	unwatched := f.unwatched(nodes)
	if len(unwatched) == 0 {
		return true
	}
	node := unwatched[turn%len(unwatched)]
	news, err := f.hasNews(ctx, node)
	if err == nil {
		f.rest, f.restsUntil = 0, 0
	}
	if err == nil && !news {
		f.keepVigil(ctx, node)
		return true
	}
	if err != nil && node.Name == f.Name {
		f.failedItself = time.Now()
	}
	// Nodes that are slow for want of CPU must not each bring a handshake with all the others on themselves.
	if err != nil && (turn < f.restsUntil || turn%max(1, len(nodes)/handshakesPerPoll) != 0) {
		return false
	}
	request := f.beyondApproved()
	if err != nil && !f.Relay {
		request = f.fromStores()
	}
	// A node that hangs must not hold up what the others agree on. The next poll finds whatever else it has.
	answers, err := exchangeUntil(ctx, Ledger{Nodes: nodes, Origin: f.origin()}, f.Key, request,
		func(p poll[memberv1.ExchangeResponse]) bool {
			return len(p.seated) >= p.set.Quorum() && len(Answers{p}.Records()) > 0
		})
	if err != nil {
		f.Logger.Debug("cannot ask the ledger for members' records", "error", err)
		f.rest = min(2*f.rest+1, quietPolls)
		f.restsUntil = turn + f.rest
	}
	f.approve(slices.Concat(answers.Later(f.trusted), answers.Records())...)
	return err == nil
}

// hasNews reports whether a node has records that are not among those approved. While the node's digest stays the same,
// the process need not list them.
func (f *follower) hasNews(ctx context.Context, node netfile.Node) (bool, error) {
	to := endpoint{node.Reach(), node.Key}
	if digest := f.digests[to]; len(digest) > 0 {
		answer, err := f.ask(ctx, node, &memberv1.ExchangeRequest{DigestOnly: true})
		if err != nil || bytes.Equal(answer.GetDigest(), digest) {
			return false, err
		}
	}
	answer, err := f.ask(ctx, node, f.beyondApproved())
	if err != nil {
		return false, err
	}
	news := len(answer.GetRecords()) > 0
	if delete(f.digests, to); !news {
		f.digests[to] = answer.GetDigest()
	}
	return news, nil
}

func (f *follower) beyondApproved() *memberv1.ExchangeRequest {
	return &memberv1.ExchangeRequest{Held: slices.Collect(maps.Values(f.approvedIDs))}
}

// fromStores is also answered by nodes that lack a quorum. They may be waiting for this very process to learn of them.
func (f *follower) fromStores() *memberv1.ExchangeRequest {
	request := f.beyondApproved()
	request.Stored = true
	return request
}

func (f *follower) ask(
	ctx context.Context, node netfile.Node, request *memberv1.ExchangeRequest,
) (_ *memberv1.ExchangeResponse, err error) {
	link := f.links[endpoint{node.Reach(), node.Key}]
	if link == nil {
		if link, err = Dial(node, f.Key); err != nil {
			return nil, err
		}
		f.links[endpoint{node.Reach(), node.Key}] = link
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return link.Exchange(ctx, request)
}

func (f *follower) closeLinks(except []netfile.Node) {
	for to, link := range f.links {
		if !slices.ContainsFunc(except, func(n netfile.Node) bool { return to == endpoint{n.Reach(), n.Key} }) {
			link.Close()
			delete(f.links, to)
			delete(f.digests, to)
		}
	}
}
