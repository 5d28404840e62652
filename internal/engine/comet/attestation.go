package comet

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// disputeWithin is how long a node that is contradicted waits to be shown a quorum's attestation.
const disputeWithin = 3 * time.Second

var (
	// errOutvoted means that this node's state is wrong, and that a quorum has the right one.
	errOutvoted = errors.New("this node executed it differently from the quorum that attested it: " +
		"give it the same program as they have, move its data aside, and start it")
	// errRivalled means that a quorum has attested a later block at this height, and none this node's.
	errRivalled = errors.New("a quorum has attested another block in its place, so the ledger has two histories: " +
		"keep every node's data, and see \"Frozen peer\" in docs/on-call/runbook.md")
	// errDisputed means that any validator's data may be among the last sound copies.
	errDisputed = errors.New("over a third of the validators executed it differently from this node, and no quorum " +
		"has attested it: keep every node's data, and see \"Validators that disagree\" in docs/on-call/runbook.md")
)

// unattested is a decided block that is gathering validators' signatures.
type unattested struct {
	record   *ledgerv1.Block
	segments []broker.Sealed
	root     route.TrustRoot
	header   quorum.Header
	since    time.Time

	// agreeing and dissenting are by position in the root.
	agreeing    map[int][]byte
	dissenting  map[int]bool
	attestation []byte
	// disputed is when the block was first contradicted, or zero, and dispute says how.
	disputed time.Time
	dispute  error
	// reason is what the operator is told, once a dispute has lasted.
	reason string
	// own is this node's signature as a message, once it is made.
	own []byte
	// stopSigning is set once that is asked for.
	stopSigning func()
	// barred says that this node has signed another block at this height, or has seen another attested.
	barred bool
	// withheld says that the node may not sign it until it is secured, which is to have a copy in the archive.
	withheld, secured bool
	// succeeded says that the next block is decided, so this one has had an attestation.
	succeeded bool
	// published, if set, follows its attestation. So does then, which is for the next block.
	published, then func()
}

func newUnattested(record *ledgerv1.Block, root route.TrustRoot) *unattested {
	return &unattested{
		record: record, root: root, since: time.Now(), agreeing: map[int][]byte{}, dissenting: map[int]bool{},
		header: quorum.Header{
			Height: record.GetHeight(), TimeMs: record.GetTimeUnixMs(), Commitment: event.CommitmentOf(record),
		},
	}
}

func (u *unattested) height() int64 { return int64(u.header.Height) }

// seat returns the key with which this node is to sign the block now, or nil, and its position in the root.
func (u *unattested) seat(keys *validatorKeys) (crypto.Signer, int) {
	for position, public := range quorum.Validators(u.root.Data) {
		if key := keys.find(public); key != nil && u.stopSigning == nil && !u.barred && !u.withheld {
			return key, position
		}
	}
	return nil, 0
}

func (u *unattested) takeOwn(position int, signature []byte) {
	u.own = codec.AppendUints(nil, uint64(position), uint64(u.header.TimeMs))
	u.own = append(append(u.own, u.header.Commitment[:]...), signature...)
	u.agree(position, signature)
}

// leave ends any wait for this node's signature.
func (u *unattested) leave() {
	if u.stopSigning != nil {
		u.stopSigning()
	}
}

// sign adds this node's signature if it has a key of the root. The block must be durable, and in the watermark. It does
// nothing while the node has a gate to close. An outside key's signature comes later, and is then sent.
func (n *node) sign(block *unattested) {
	key, position := block.seat(n.keys)
	if key == nil || n.offSite.leaving != nil && !block.succeeded || n.unguarded() != "" {
		return
	}
	var ctx context.Context
	ctx, block.stopSigning = context.WithCancel(n.ctx)
	header, root, settings := block.header, block.root, n.cfg.settings()
	n.withKey(ctx, key, func() func() {
		signature, err := header.SignWith(ctx, root, key, fmt.Sprintf("blocks %x", settings[:16]))
		if err != nil {
			return func() {}
		}
		return func() {
			if block.takeOwn(position, signature); isOutside(key) && n.ballot != nil {
				n.sendOwn(block)
			}
		}
	})
}

func (n *node) signAndSend(block *unattested) {
	n.sign(block)
	n.sendOwn(block)
}

func (n *node) sendOwn(block *unattested) {
	if block.own != nil {
		n.courier.Count(signatureParcel(block.height(), block.own))
		n.dispatch(signatureParcel(block.height(), block.own))
	}
}

// readSignature checks only a message's form.
func readSignature(height uint64, message []byte) (position int, header quorum.Header, signature []byte, err error) {
	r := codec.NewReader(message)
	position = int(r.UpTo(math.MaxInt32))
	header = quorum.Header{Height: height, TimeMs: r.Int(), Commitment: r.Hash()}
	signature = r.Take(ed25519.SignatureSize)
	return position, header, signature, r.Done()
}

// takeSignature ignores one that is not valid.
func (u *unattested) takeSignature(message []byte) (agrees bool) {
	position, header, signature, invalid := readSignature(u.header.Height, message)
	if wanted := invalid == nil && u.attestation == nil && u.agreeing[position] == nil; !wanted ||
		!header.Signed(u.root, position, signature) {
		return false
	}
	if header == u.header {
		u.agree(position, signature)
		return true
	}
	u.dissenting[position] = true
	if quorum.OverAThird(len(u.dissenting), len(quorum.Validators(u.root.Data))) {
		u.contradict(errDisputed)
	}
	return false
}

func (u *unattested) contradict(how error) {
	if u.disputed.IsZero() {
		u.disputed, u.dispute = time.Now(), how
	}
}

// checkDispute fails once an honest validator has signed another block, and no quorum has settled which is right.
func (u *unattested) checkDispute() error {
	if u.disputed.IsZero() || time.Since(u.disputed) < disputeWithin {
		return nil
	}
	return fmt.Errorf("block %d: %w", u.header.Height, u.dispute)
}

func (u *unattested) agree(position int, signature []byte) {
	u.agreeing[position] = signature
	if u.attestation == nil {
		u.attestation = attest.Attest(u.root, u.header, u.agreeing)
	}
}

// takeAttestation ignores one that is not valid. It fails if a quorum has attested another result of this block.
//
// A block with another time is of another history, and says nothing of how this node executes. If it is the older, the
// quorum that decided this node's block has since gone on without it.
func (u *unattested) takeAttestation(attestation []byte) error {
	if u.attestation != nil {
		return nil
	}
	attested, invalid := attest.Verifier{}.Verify(u.root.Data, attestation)
	if valid := invalid == nil && attested.Height == u.header.Height; !valid {
		return nil
	}
	switch {
	case attested.Commitment == u.header.Commitment:
		u.attestation = attestation
	case attested.TimeMs == u.header.TimeMs:
		return fmt.Errorf("block %d: %w", u.header.Height, errOutvoted)
	case attested.TimeMs > u.header.TimeMs:
		u.contradict(errRivalled)
	}
	return nil
}
