package route

import (
	"bytes"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/merkle"
)

// Topic is the domain prefix of a statement that is not a seal.
type Topic string

// What a block says beside its seals.
const (
	// OutcomesTopic is the Merkle root of the outcomes that the block applied, each after its salt.
	OutcomesTopic Topic = "ferry/outcomes/v2"
	// UnsaltedOutcomesTopic is what blocks of rules version 1 said in its place.
	UnsaltedOutcomesTopic Topic = "ferry/outcomes/v1"
	// VerdictsTopic is the Merkle root of the verdicts that the block made, each after its salt.
	VerdictsTopic Topic = "ferry/verdicts/v1"
	// KeyTopic is the Key that the block adopted.
	KeyTopic Topic = "ferry/key/v1"
	// RotationTopic is the encoded trust root that attests later blocks.
	RotationTopic Topic = "ferry/rotation/v1"
	// FreezeTopic is a Freeze.
	FreezeTopic Topic = "ferry/freeze/v1"
	// StateTopic is an engine's digest of its state, by which validators notice that they differ.
	StateTopic Topic = "ferry/state/v1"
)

// Matches reports whether a statement is on the topic.
func (t Topic) Matches(statement []byte) bool { return bytes.HasPrefix(statement, []byte(t)) }

// Claim is a statement that is not a seal.
type Claim struct {
	Topic           Topic
	Network, Ledger string
	Height          uint64
	Value           []byte
}

// Statement encodes the claim as a leaf of its block's commitment.
func (c Claim) Statement() []byte {
	out := codec.AppendBytes(codec.AppendBytes([]byte(c.Topic), c.Network), c.Ledger)
	return append(codec.AppendUints(out, c.Height), c.Value...)
}

// DecodeClaim decodes a statement on the given topic.
func DecodeClaim(topic Topic, statement []byte) (Claim, error) {
	r := codec.NewReader(statement)
	r.Expect(string(topic))
	claim := Claim{Topic: topic, Network: r.Text(), Ledger: r.Text(), Height: r.Uint(), Value: r.Rest()}
	return claim, r.Done()
}

// Freeze is a block's statement that it froze a peer (R15).
type Freeze struct {
	Peer string
	// Seal is the SHA-256 of the seal that the peer contradicted itself under.
	Seal Hash
	// Taken is the last segment taken from the peer, up to the seal's own.
	Taken Cursor
}

// Encode gives the value of the claim.
func (f Freeze) Encode() []byte {
	return f.Taken.Append(append(codec.AppendBytes(nil, f.Peer), f.Seal[:]...))
}

// DecodeFreeze decodes what Encode gave.
func DecodeFreeze(value []byte) (Freeze, error) {
	r := codec.NewReader(value)
	freeze := Freeze{Peer: r.Text(), Seal: r.Hash(), Taken: ReadCursor(&r)}
	return freeze, r.Done()
}

// Commitment is the Merkle tree of a block's statements. An attestation proves its root.
type Commitment struct {
	statements [][]byte
	tree       merkle.Tree
}

// Commit hashes a block's statements.
func Commit(statements [][]byte) Commitment {
	return Commitment{statements, merkle.NewTree(statements)}
}

// Root is what the block's header carries.
func (c Commitment) Root() Hash { return c.tree.Root() }

// Prove proves the statement at position, given the block's attestation.
func (c Commitment) Prove(position int, attestation []byte) Proof {
	return Proof{c.statements[position], c.tree.Path(position), attestation}
}

// Proof shows that a finalized block made a statement.
type Proof struct {
	Statement   []byte
	Path        merkle.Path
	Attestation []byte
}

// Append encodes the proof.
func (p Proof) Append(out []byte) []byte {
	return codec.AppendBytes(p.Path.Append(codec.AppendBytes(out, p.Statement)), p.Attestation)
}

// ReadProof decodes what Append wrote.
func ReadProof(r *codec.Reader) Proof {
	return Proof{Statement: r.Bytes(), Path: merkle.ReadPath(r), Attestation: r.Bytes()}
}
