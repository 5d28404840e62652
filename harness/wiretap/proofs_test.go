package wiretap_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	hub   = marker + "-hub"
	clerk = marker + "-clerk"
)

// hubContract passes each call back to the worker of the ledger that made it.
var hubContract = contract.Contract{Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
	_, err := ctx.Send(contract.Request{
		To: contract.Address{Ledger: call.From.Ledger, Service: clerk}, Payload: call.Payload,
	})
	return nil, err
}}

// R18: a handler calls a worker in each direction, and both ends export their proofs with the commands.
func TestProofsOfParentsAndVerdictsHoldAndShowARelayNothing(t *testing.T) {
	n := start(t)
	ctx, stop := context.WithCancel(n.ctx)
	var running sync.WaitGroup
	finish := func() { stop(); running.Wait() }
	defer finish()
	n.wiretap(ctx, &running)
	n.load(ctx, &running)
	n.progress()

	secrets := forbidden{}
	for from, c := range n.clients {
		running.Go(func() { n.work(ctx, c) })
		n.Expect("admin rotate "+from, 0)
		for _, payload := range []string{marker + "-yes", marker + "-no"} {
			_, err := c.Call(n.ctx,
				client.Call{From: service, To: other(from) + "/" + hub, Lane: 5, Payload: []byte(payload)})
			n.Must(err)
		}
		children := n.ended(other(from), &ferryv1.ListCallsRequest{Service: hub})
		decided := n.ended(from, &ferryv1.ListCallsRequest{Service: clerk, Incoming: true})
		n.Expect("admin rotate "+other(from), 0)
		for i, answer := range [][2]string{{"yes", "executed"}, {"no", "rolled back"}} {
			n.checkParent(from, children[i], secrets)
			n.checkVerdict(decided[i], marker+"-"+answer[0], answer[1], secrets)
		}
	}
	finish()
	n.search(secrets)
}

func (n *network) work(ctx context.Context, c *client.Client) {
	err := c.Work(ctx, client.Worker{
		Service: clerk,
		Vote: func(_ context.Context, run *ferryv1.Run) (votes []client.Vote, _ error) {
			for _, offer := range run.GetOffers() {
				payload := string(offer.GetPayload())
				votes = append(votes,
					client.Vote{Refuse: strings.HasSuffix(payload, "no"), Result: []byte("seen " + payload)})
			}
			return votes, nil
		},
		Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
	})
	if ctx.Err() == nil {
		n.Errorf("the worker stopped: %v", err)
	}
}

func (n *network) ended(ledger string, request *ferryv1.ListCallsRequest) []*ferryv1.EndedCall {
	var page *ferryv1.ListCallsResponse
	n.until("two calls have ended", func() bool {
		page, _ = n.clients[ledger].ListCalls(n.ctx, request)
		return len(page.GetCalls()) == 2
	})
	return page.GetCalls()
}

func (n *network) checkParent(from string, child *ferryv1.EndedCall, secrets forbidden) {
	var plain, disclosed proof.Proof
	n.Decode(n.OK("proof", child.GetPair().GetFrom(), child.GetKey()), &plain)
	n.Decode(n.OK("proof", child.GetPair().GetFrom(), child.GetKey(), "--with-parent"), &disclosed)
	n.Expect("verify "+n.write(disclosed), 0,
		fmt.Sprint("parent ", from, "/", service, " -> ", other(from), "/", hub))
	if said := n.OK("verify", n.write(plain)); strings.Contains(said, service) || plain.Parent != nil {
		n.Errorf("a proof gives its parent away unasked: %s", said)
	}
	var library proof.Proof
	encoded, err := n.clients[other(from)].ProveWithParent(n.ctx, hub, child.GetKey())
	n.Must(err)
	n.Decode(string(encoded), &library)
	if !slices.Equal(library.Parent, disclosed.Parent) {
		n.Error("the Go client and the command disclose different parents")
	}

	// Whoever holds the plain proof, and guesses the parent exactly, still lacks its salt.
	salt, parent := disclosed.Parent[:route.SaltBytes], disclosed.Parent[route.SaltBytes:]
	for _, guess := range [][]byte{nil, make([]byte, route.SaltBytes), plain.Salt} {
		guessed := plain
		guessed.Parent = slices.Concat(guess, parent)
		n.Expect("verify "+n.write(guessed), 1, "NOT proven")
		secrets.addHash("the hash of a guessed parent", sha256.Sum256(guessed.Parent))
	}
	secrets.add("a parent's salt", salt)
	secrets.add("an outcome's salt", plain.Salt)
	secrets.addHash("a concealed parent", sha256.Sum256(disclosed.Parent))
	n.refuseAltered(&disclosed, disclosed.Parent, disclosed.Record)
}

func (n *network) checkVerdict(call *ferryv1.EndedCall, payload, verdict string, secrets forbidden) {
	var file proof.Proof
	n.Decode(n.OK("proof", call.GetPair().GetTo(), "--caller", call.GetPair().GetFrom(),
		"--index", fmt.Sprint(call.GetIndex()), "--height", fmt.Sprint(call.GetHeight())), &file)
	n.Expect("verify "+n.write(file), 0, "verdict "+verdict, fmt.Sprint("index ", call.GetIndex()),
		fmt.Sprintf("payload %q", payload), fmt.Sprintf("result %q", "seen "+payload))
	secrets.add("a verdict's salt", file.Salt)
	secrets.addHash("the hash of a guessed verdict", leaf(file.Record))
	n.refuseAltered(&file, file.Record, file.Salt, file.Path, file.Verdicts)

	elsewhere, asOutcome, unrotated := file, file, file
	elsewhere.Ledger = other(file.Ledger)
	asOutcome.Format, asOutcome.Outcomes = proof.Format, file.Verdicts
	unrotated.Rotations = nil
	for _, forged := range []proof.Proof{elsewhere, asOutcome, unrotated} {
		n.Expect("verify "+n.write(forged), 1, "NOT proven")
	}
}

// refuseAltered flips a bit in the middle of each of the file's parts in turn.
func (n *network) refuseAltered(file *proof.Proof, parts ...[]byte) {
	for _, part := range parts {
		part[len(part)/2] ^= 1
		n.Expect("verify "+n.write(*file), 1, "NOT proven")
		part[len(part)/2] ^= 1
	}
}

func (n *network) write(file proof.Proof) (path string) {
	encoded, err := json.Marshal(file)
	n.Must(err)
	path = filepath.Join(n.TempDir(), "proof")
	n.Must(os.WriteFile(path, encoded, 0o600))
	return path
}
