package comet_test

import (
	"crypto/sha256"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Promise 1 and R11: a saved call outlives any one machine, and the node that returns takes part again.
func TestValidatorReturnsWithEmptyOrOldDisk(t *testing.T) {
	c := newCluster(t, 4, nil)
	c.save(0)
	c.stop(1)
	restore := c.backUp(1)
	c.start(1)

	saved := c.save(0)
	c.stop(0)
	c.wipe(0)
	// A network file moves on while a ledger runs. The genesis that counts is in block 1.
	c.ledger.Tokens = nil
	c.start(0)
	if height := c.firstAnswer(0); height+1 < saved {
		t.Errorf("an emptied node answered at height %d, and block %d was final before it started", height, saved)
	}

	saved = c.save(1)
	c.stop(1)
	restore()
	c.start(1)
	if height := c.firstAnswer(1); height < saved {
		t.Errorf("a rewound node answered at height %d, having published block %d", height, saved)
	}

	// Now no block can be made without both of them.
	c.stop(2)
	c.audit(0, c.save(0))
	c.audit(1, c.save(1))
}

// submit gives a node one call, and returns once that is in its mempool.
func (c *cluster) submit(node int) { c.submitAs(c.gatewayKey(), node, c.nextCall()) }

func (c *cluster) submitAs(keyPath string, node int, op txn.Op) {
	key := c.key(keyPath)
	batch := txn.Batch{
		Session:  txn.Session{Signer: identity.Public(key), ID: [16]byte{byte(c.sent), 15: sha256.Sum256(op.Body)[0]}},
		Sequence: 1, Ops: []txn.Op{op},
	}
	raw := batch.Sign(txn.Target{Network: c.network.Name, Ledger: c.ledger.Name}, key)
	c.firstAnswer(node)
	response, err := c.dial(keyPath, node).Submit(c.ctx, &ledgerv1.SubmitRequest{Transactions: [][]byte{raw}})
	if err != nil || response.GetAdmission() != ledgerv1.Admission_ADMISSION_ACCEPTED {
		c.t.Fatalf("submit: %v, %v", response, err)
	}
}

// awaitStuckVote returns once a node has stopped signing, for longer than any of its timeouts.
func (c *cluster) awaitStuckVote(node int) {
	var last string
	var since time.Time
	c.until("a node stops signing", func() bool {
		text, _ := os.ReadFile(c.lastSigned(node))
		if string(text) != last {
			last, since = string(text), time.Now()
		}
		return last != "" && time.Since(since) > time.Second
	})
}

func TestTwoOfFourDownHaltsUntilTheyReturn(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(c *cluster){
		"kept disks": func(*cluster) {},
		"empty disks": func(c *cluster) {
			c.wipe(2)
			c.wipe(3)
		},
		// Node 1 has voted on the undecided block, forgets it, and is needed to decide that very block.
		"a survivor is emptied too": func(c *cluster) {
			c.stop(1)
			c.wipe(1)
			c.start(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, nil)
			c.save(3)
			c.stop(2, 3)
			c.awaitStuckVote(1)
			halted := c.firstAnswer(0)
			c.submit(0)
			fault(c)
			if height := c.firstAnswer(0); height != halted {
				t.Fatalf("two of four validators went from block %d to %d", halted, height)
			}
			c.start(2, 3)
			c.until("the call that waited is saved", func() bool {
				found, err := c.gateway(2).Lookup(c.ctx,
					&ledgerv1.LookupRequest{Calls: []*ledgerv1.CallRef{{Service: "pay", Key: "call-2"}}})
				return err == nil && found.GetCalls()[0].GetIndex() == 2
			})
			c.audit(1, c.save(1))
		})
	}
}

func TestThreeOfFourResumeWithoutTheFourth(t *testing.T) {
	c := newCluster(t, 4, nil)
	c.save(0)
	c.stop(0, 1, 2, 3)
	c.start(0, 1, 2)
	c.save(1)

	c.stop(2)
	c.awaitStuckVote(0)
	c.check(os.RemoveAll(c.data(2)))
	c.start(2)
	c.audit(2, c.save(2))

	// With its last signature lost too, it goes on in a round that it cannot have reached.
	c.stop(2)
	c.awaitStuckVote(0)
	c.wipe(2)
	c.start(2)
	c.audit(2, c.save(2))
	c.start(3)
	c.audit(2, c.save(2))
}

func TestWholeLedgerRestarts(t *testing.T) {
	c := newCluster(t, 4, nil)
	for node := range 3 {
		c.save(node)
		c.stop(c.all()...)
		c.start(c.all()...)
	}
	c.audit(3, c.save(3))
}

func TestOnlyValidatorResumesOrRefuses(t *testing.T) {
	c := newCluster(t, 1, nil)
	c.save(0)
	c.stop(0)
	old := c.backUp(0)
	c.start(0)
	c.save(0)
	c.save(0)
	c.stop(0)
	latest := c.backUp(0)

	old()
	if err := c.tryStart(0); !errors.Is(err, comet.ErrBehind) {
		t.Fatalf("with an old disk: %v", err)
	}
	c.check(os.RemoveAll(c.data(0)))
	if err := c.tryStart(0); !errors.Is(err, comet.ErrBehind) {
		t.Fatalf("with an empty disk: %v", err)
	}
	latest()
	c.ledger.BlockSteps++
	if err := c.tryStart(0); err == nil || !strings.Contains(err.Error(), "block_steps") {
		t.Fatalf("with another capacity: %v", err)
	}
	c.ledger.BlockSteps--

	// It needs both the store and the last block's votes.
	for _, part := range []string{c.data(0) + "/ledger", slices.Max(c.journal(0))} {
		c.check(os.Rename(part, c.data(0)+"/aside"))
		if err := c.tryStart(0); !errors.Is(err, comet.ErrBehind) {
			t.Fatalf("without %s: %v", part, err)
		}
		c.check(os.RemoveAll(part))
		c.check(os.Rename(c.data(0)+"/aside", part))
	}
	c.start(0)
	c.audit(0, c.save(0))
}

// R14: the set that is being replaced attests the block that says so, and the new set every later one.
func TestRotation(t *testing.T) {
	c := newCluster(t, 4, nil)
	admin, set := c.dial(c.layout.AdminKey("bank"), c.all()...), slices.Clone(c.ledger.Validators)
	rotate := func(set []identity.PublicKey) {
		c.until("the rotation is final", func() bool {
			_, err := admin.Admin(c.ctx, registry.Change{Rotate: new(c.network.TrustRoot(c.ledger, set))})
			return err == nil
		})
	}
	rekey := func(nodes ...int) {
		for _, node := range nodes {
			var err error
			set[node], err = c.layout.Successor(c.ledger, set[node])
			c.check(err)
		}
		rotate(set)
	}
	rekey(1)
	c.save(1)
	rekey(c.all()...)
	c.save(2)

	// Node 3 is a spare for a while, and then takes node 0's place.
	rotate(set[:3])
	c.save(3)
	rotate(set[1:])
	c.stop(0)
	c.save(3)

	c.wipe(0)
	c.start(0)
	if rotations := c.audit(0, c.save(0)); rotations != 4 {
		t.Errorf("the history has %d rotations, want 4", rotations)
	}
}

func TestRotationWaitsForItsKeys(t *testing.T) {
	c := newCluster(t, 1, nil)
	c.save(0)
	admin, key := c.dial(c.layout.AdminKey("bank"), 0), identity.NewKey()
	rotated := make(chan error, 1)
	go func() {
		_, err := admin.Admin(c.ctx,
			registry.Change{Rotate: new(c.network.TrustRoot(c.ledger, []identity.PublicKey{identity.Public(key)}))})
		rotated <- err
	}()
	c.until("the rotation is left out", func() bool {
		return strings.Contains(c.log.String(), "of a rotation's")
	})
	if rotations := c.audit(0, c.save(0)); rotations != 0 {
		t.Fatal("the ledger went to a key that nobody holds")
	}
	c.check(identity.WriteKey(c.layout.SigningKeys(c.ledger, 0)+"/new.key", key))
	c.check(<-rotated)
	if rotations := c.audit(0, c.save(0)); rotations != 1 {
		t.Errorf("the history has %d rotations, want 1", rotations)
	}
}

// Node 3 holds no validator key, so its transactions are in blocks only because it forwards them.
func TestAnyNodeTakesTransactions(t *testing.T) {
	c := newCluster(t, 4, nil)
	c.save(3)
	c.stop(3)
	c.edit = func(_ int, cfg *comet.Config) { cfg.ValidatorKeys = t.TempDir() }
	c.start(3)
	for range 3 {
		c.save(3)
	}
}

func TestIdleLedgerMakesNoBlocks(t *testing.T) {
	c := newCluster(t, 4, func(_ int, cfg *comet.Config) { cfg.EmptyBlocks = false })
	for node := range 3 {
		saved := c.save(node)
		c.awaitStuckVote(node)
		// One block attests the call, and one more shows that the app hash has stopped changing.
		if height := c.firstAnswer(node); height > saved+1 {
			t.Fatalf("block %d saved the last call, and block %d is final", saved, height)
		}
	}
	c.stop(c.all()...)
	c.start(c.all()...)
	c.audit(3, c.save(3))
}

// R3: a call's deadline counts from its block's time, which CometBFT takes from the block before.
func TestNoCallIsSavedAtAStaleTime(t *testing.T) {
	c := newCluster(t, 1, func(_ int, cfg *comet.Config) { cfg.EmptyBlocks = false })
	first := c.save(0)
	last := time.UnixMicro(c.blocks(0, first, first)[0].GetCutUnixUs())
	c.until("the ledger's time is stale", func() bool { return time.Since(last) > 4*time.Second })
	sent := time.Now()
	height := c.save(0)
	if saved := c.blocks(0, height, height)[0].GetTimeUnixMs(); saved < sent.UnixMilli() {
		t.Errorf("a call sent at %d was saved at %d", sent.UnixMilli(), saved)
	}
}

func TestNodeThatExecutesDifferentlyStops(t *testing.T) {
	c := newCluster(t, 4, func(node int, cfg *comet.Config) {
		cfg.Genesis.Services[0].Contract = "note"
		cfg.Contracts = map[string]contract.Contract{"note": {Send: func(ctx contract.Context, _ contract.Call) error {
			ctx.Set("odd", []byte{1 + byte(node/3)})
			return nil
		}}}
	})
	c.firstAnswer(3)
	c.saveUntilOutvoted(3)
	if err := c.tryStop(3); err == nil || !strings.Contains(err.Error(), "executed it differently") ||
		!strings.HasSuffix(err.Error(), "differ in the handlers of service pay") {
		t.Fatalf("the odd node ended with: %v", err)
	}
	c.save(1)
}
