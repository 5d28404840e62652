package generation

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// ReseatTopic is that of the statement in a block that carries out a Reseating, whose value is the order's digest.
const ReseatTopic route.Topic = "ferry/reseat/v1"

// A Reseating is the admins' order to hand a ledger to new validators without the present ones.
//
// A recovery carries it out in one more block, which rotates to the new validators and is the generation's base. They
// attest that block themselves, so no peer and no reader follows the rotation unless it is told to trust them.
type Reseating struct {
	Network   string `json:"network"`
	Ledger    string `json:"ledger"`
	GenesisMs int64  `json:"genesis_unix_ms"`
	// From is the fingerprint of the validators that it replaces, so it holds only while they are in office. It has
	// several, with commas between them, if the admin could not tell whether an earlier order had been carried out.
	From       string               `json:"from"`
	Validators []identity.PublicKey `json:"validators"`
	// Signatures are the admins', by their keys.
	Signatures map[identity.PublicKey][]byte `json:"signatures"`
}

func (r *Reseating) signedBytes() []byte {
	out := codec.AppendBytes(codec.AppendBytes([]byte(ReseatTopic), r.Network), r.Ledger)
	out = codec.AppendBytes(codec.AppendUints(out, uint64(r.GenesisMs)), r.From)
	for _, key := range r.Validators {
		out = append(out, key[:]...)
	}
	return out
}

// Replaces reports whether the order holds while some validators are in office.
func (r *Reseating) Replaces(root route.TrustRoot) bool {
	return slices.Contains(strings.Split(r.From, ","), light.Fingerprint(root))
}

// IsCarriedOut reports whether more of an order's own validators are in a generation than may lie. An order alone shows
// nothing, since the admins may never have used it.
func (r *Reseating) IsCarriedOut(in Generation, strangers []Stranger) bool {
	var keys []ed25519.PublicKey
	for _, key := range r.Validators {
		keys = append(keys, key[:])
	}
	members := slices.DeleteFunc(slices.Clone(strangers), func(s Stranger) bool { return s.Generation != in })
	seats, names := light.SetOf(attest.Root(keys)), []string(nil)
	for _, s := range members {
		seats, names = seats.With(s.Node, s.Proofs), append(names, s.Name)
	}
	return seats.Count(names...) >= seats.Enough()
}

// Sign adds a signature.
func (r *Reseating) Sign(key ed25519.PrivateKey) { _ = r.SignWith(key) }

// SignWith is Sign with a key that may fail.
func (r *Reseating) SignWith(key crypto.Signer) error {
	signed, err := key.Sign(nil, r.signedBytes(), crypto.Hash(0))
	if err != nil {
		return err
	}
	if r.Signatures == nil {
		r.Signatures = map[identity.PublicKey][]byte{}
	}
	r.Signatures[identity.Public(key)] = signed
	return nil
}

// SignedBy reports whether a key has signed the order as it is.
func (r *Reseating) SignedBy(key identity.PublicKey) bool {
	return ed25519.Verify(key[:], r.signedBytes(), r.Signatures[key])
}

// Statement is the one by which the block at a height says that it carries out the order.
func (r *Reseating) Statement(height uint64) []byte {
	digest := sha256.Sum256(r.signedBytes())
	return route.Claim{
		Topic: ReseatTopic, Network: r.Network, Ledger: r.Ledger, Height: height, Value: digest[:],
	}.Statement()
}

// ReseatedBy returns the validators to which a block has handed the ledger by an order, if it has.
func ReseatedBy(block *ledgerv1.Block) (_ route.TrustRoot, reseated bool) {
	statements := block.GetStatements()
	at := slices.IndexFunc(statements, route.RotationTopic.Matches)
	if at < 0 || !slices.ContainsFunc(statements, ReseatTopic.Matches) {
		return route.TrustRoot{}, false
	}
	claim, _ := route.DecodeClaim(route.RotationTopic, statements[at]) // It then has no value.
	root, err := route.DecodeTrustRoot(claim.Value)
	return root, err == nil
}
