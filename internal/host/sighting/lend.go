package sighting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
)

// authorOf takes the name of a list's file: the key of the node that left it, and after a dot that of any lender.
func authorOf(name string) string {
	key, _, _ := strings.Cut(name, ".")
	return key
}

func (s service) Lend(ctx context.Context, request *sightingv1.LendRequest) (*sightingv1.LendResponse, error) {
	if !slices.Contains(s.ledgersOfCaller(ctx), s.config.Ledger) {
		return nil, connect.NewError(connect.CodePermissionDenied, "only this ledger's nodes may copy its lists")
	}
	for list := range s.lendable(request.GetAfterLedger(), request.GetAfterNode()) {
		return list, nil
	}
	return new(sightingv1.LendResponse), nil
}

// lendable yields what is kept for other ledgers, by ledger and then by node or bundle, after any that is named.
func (b *Book) lendable(after ...string) iter.Seq[*sightingv1.LendResponse] {
	return func(yield func(*sightingv1.LendResponse) bool) {
		peers, _ := os.ReadDir(b.listsOf("")) // What cannot be listed cannot be read either.
		for _, entry := range peers {
			peer := entry.Name()
			isDue := func(node string) bool { return slices.Compare([]string{peer, node}, after) > 0 }
			if peer == b.config.Ledger || !isDue(otherOrders) {
				continue
			}
			lend := func(node string, list *sightingv1.KeepRequest) bool {
				return lastOf(list) == nil || yield(&sightingv1.LendResponse{Ledger: peer, Node: node, List: list})
			}
			names, copies := b.listNames(peer), map[string][]string{}
			for _, name := range names {
				if node := authorOf(name); isDue(node) && !isDismissal(name) && !isBundle(name) {
					copies[node] = append(copies[node], filepath.Join(b.listsOf(peer), name))
				}
			}
			for _, node := range slices.Sorted(maps.Keys(copies)) {
				if !lend(node, newestOf(copies[node])) {
					return
				}
			}
			orders, vouched := b.ordersOf(peer, names)
			if isDue(vouchedOrders) && !lend(vouchedOrders, bundleOf(orders[:vouched])) ||
				!lend(otherOrders, bundleOf(orders[vouched:])) {
				return
			}
		}
	}
}

func newestOf(paths []string) (newest *sightingv1.KeepRequest) {
	for _, path := range paths {
		if list := ReadList(path); newest == nil || lastOf(list).GetTimeUnixMs() > lastOf(newest).GetTimeUnixMs() {
			newest = list
		}
	}
	return newest
}

// errUnlisted is for a list whose author this node does not know as one of that ledger's.
var errUnlisted = errors.New("its author is not listed")

// Adopt takes the lists that a stopped node has kept, and passes over those of nodes that have left.
func (b *Book) Adopt(from Config) error {
	for list := range (&Book{config: from}).lendable() {
		if err := b.keepLent(identity.Public(from.Key), list); err != nil && !errors.Is(err, errUnlisted) {
			return err
		}
	}
	return nil
}

// keepLent puts a list in a file of its own, where a lying lender spoils no other.
func (b *Book) keepLent(lender identity.PublicKey, lent *sightingv1.LendResponse) error {
	if isBundle(lent.GetNode()) {
		return b.keepBundle(lender, lent)
	}
	// Only a listed node's ledger is a name that is safe in a path.
	author, _ := identity.ParsePublicKey(lent.GetNode())
	if !slices.Contains(b.config.LedgersOf(author), lent.GetLedger()) {
		return errUnlisted
	}
	return b.keepAs(lent.GetLedger(), author.String()+"."+lender.String(), lent.GetList())
}

// copyLists takes those of a sibling, once, so that they outlast disks that are replaced one at a time.
func (b *Book) copyLists(ctx context.Context, sibling ledger.Node) {
	retry := wake.Backoff{First: writeGap, Most: longestRetry}
	// A node from an old kit knows some authors only once it has its state. Others have left for good.
	for triesLeft := 8; ; {
		err := b.copyListsOnce(ctx, sibling)
		if errors.Is(err, errUnlisted) && (b.config.Serves == nil || b.config.Serves()) {
			triesLeft--
		}
		if err == nil || triesLeft == 0 || connect.CodeOf(err) == connect.CodeUnimplemented || !retry.Wait(ctx) {
			return
		}
	}
}

// CopyAll takes the lists of each sibling that answers, and counts those. It is for a backup.
func (b *Book) CopyAll(ctx context.Context) (lenders int, failures error) {
	for _, sibling := range b.config.Siblings.Get() {
		if err := b.copyListsOnce(ctx, sibling); err != nil && !errors.Is(err, errUnlisted) {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", sibling.Name, err))
		} else {
			lenders++
		}
	}
	return lenders, failures
}

func (b *Book) copyListsOnce(ctx context.Context, sibling ledger.Node) error {
	link, err := dial(sibling, b.config.Key)
	if err != nil {
		return err
	}
	defer link.Close()
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	client := sightingv1connect.NewSightingServiceClient(link.Client)
	var unlisted error
	for last := new(sightingv1.LendResponse); err == nil; {
		last, err = client.Lend(ctx, &sightingv1.LendRequest{AfterLedger: last.GetLedger(), AfterNode: last.GetNode()})
		if last.GetList() == nil {
			break
		}
		if err = b.keepLent(sibling.Key, last); errors.Is(err, errUnlisted) {
			unlisted, err = err, nil
		}
	}
	return cmp.Or(err, unlisted)
}
