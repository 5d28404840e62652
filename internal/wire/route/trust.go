package route

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
)

// TrustRoot says whose attestations speak for a ledger. It expires only if its Verifier is an Expirer.
type TrustRoot struct {
	// Kind chooses the Verifier, which alone reads Data.
	Kind string `json:"kind"`
	Data []byte `json:"data"`
}

// Encode gives the root's canonical bytes.
func (t TrustRoot) Encode() []byte { return append(codec.AppendBytes(nil, t.Kind), t.Data...) }

// Equal reports whether two roots are the same.
func (t TrustRoot) Equal(other TrustRoot) bool {
	return t.Kind == other.Kind && bytes.Equal(t.Data, other.Data)
}

// DecodeTrustRoot decodes what Encode gave, and shares no memory with it.
func DecodeTrustRoot(encoded []byte) (TrustRoot, error) {
	r := codec.NewReader(bytes.Clone(encoded))
	root := ReadTrustRoot(&r)
	return root, r.Done()
}

// ReadTrustRoot decodes what Encode gave, which runs to the end.
func ReadTrustRoot(r *codec.Reader) TrustRoot { return TrustRoot{Kind: r.Text(), Data: r.Rest()} }

// Attested is what a valid attestation proves.
type Attested struct {
	Height uint64
	// TimeMs is about when the block was made, by its own ledger's clock.
	TimeMs     int64
	Commitment Hash
}

// Verifier checks the attestations of one kind of ledger. Both methods are pure functions.
type Verifier interface {
	// CheckRoot refuses data that is not fit to be trusted, such as an empty set of validators.
	CheckRoot(trustedRoot []byte) error
	// Verify succeeds only if the validators of the root finalized the block.
	Verify(trustedRoot, untrustedAttestation []byte) (Attested, error)
}

// An Expirer is a Verifier whose validators can leave with their stake, and could then sign anything for free (R22).
type Expirer interface {
	// ExpiresMs is the last time, in Unix milliseconds, at which a ledger may take a proof on the root's word.
	ExpiresMs(trustedRoot []byte) int64
}

// rememberedHeaders is the size of one generation of the cache: over 20 s of 60 ledgers' blocks.
const rememberedHeaders = 1024

// Verifiers is a Verifier for each kind, with a memory of recent answers, so that a process checks
// a header's signatures once. It is safe for concurrent use.
type Verifiers struct {
	kinds map[string]Verifier

	mu            sync.Mutex
	recent, older map[Hash]func() (Attested, error)
}

// NewVerifiers takes the verifier of each TrustRoot.Kind.
func NewVerifiers(kinds map[string]Verifier) *Verifiers { return &Verifiers{kinds: kinds} }

// CheckRoot reports whether a root is of a known kind and fit to be trusted.
func (v *Verifiers) CheckRoot(root TrustRoot) error {
	verifier, known := v.kinds[root.Kind]
	switch {
	case !known:
		return fmt.Errorf("unknown kind of trust root %.64q", root.Kind)
	case len(root.Data) > limit.RootBytes:
		return fmt.Errorf("trust root is over %d bytes", limit.RootBytes)
	}
	return verifier.CheckRoot(root.Data)
}

// CheckKind returns an error unless there is a verifier for a kind of trust root.
func (v *Verifiers) CheckKind(kind string) error {
	if v.kinds[kind] == nil {
		return fmt.Errorf("this program has no verifier for trust roots of kind %.64q", kind)
	}
	return nil
}

// ExpiresMs is the last time at which a root may be used, if it expires at all.
func (v *Verifiers) ExpiresMs(root TrustRoot) (lastMs int64, expires bool) {
	expirer, expires := v.kinds[root.Kind].(Expirer)
	if !expires {
		return 0, false
	}
	return expirer.ExpiresMs(root.Data), true
}

// CheckExpiry returns an error that wraps ErrProof if the root has expired at a time.
func (v *Verifiers) CheckExpiry(root TrustRoot, nowMs int64) error {
	lastMs, expires := v.ExpiresMs(root)
	if !expires || nowMs <= lastMs {
		return nil
	}
	at := time.UnixMilli(lastMs).UTC().Format(time.RFC3339)
	return fmt.Errorf("%w: the source's trust root expired at %s, and the destination's admin must trust it again",
		ErrProof, at)
}

// Check succeeds if a block that the root attests made the proof's statement. Its errors wrap ErrProof.
func (v *Verifiers) Check(trusted TrustRoot, untrusted Proof) (Attested, error) {
	attested, err := v.Attested(trusted, untrusted.Attestation)
	if err != nil {
		return Attested{}, fmt.Errorf("%w: %w", ErrProof, err)
	}
	if untrusted.Path.Root(untrusted.Statement) != attested.Commitment {
		return Attested{}, fmt.Errorf("%w: block %d did not make the statement", ErrProof, attested.Height)
	}
	return attested, nil
}

// Attested returns what an attestation proves, if the root made it.
func (v *Verifiers) Attested(root TrustRoot, attestation []byte) (Attested, error) {
	verifier, known := v.kinds[root.Kind]
	if !known || len(attestation) > limit.AttestationBytes {
		return Attested{}, errors.New("unknown kind of trust root, or oversized attestation")
	}
	key := Credential{root, attestation}.digest()

	v.mu.Lock()
	answer := v.recall(key)
	if answer == nil {
		// OnceValues drops the function once it has run, and with it the delivery's memory.
		answer = sync.OnceValues(func() (Attested, error) { return verifier.Verify(root.Data, attestation) })
		v.remember(key, answer)
	}
	v.mu.Unlock()
	return answer()
}

// recall and remember need the lock.
func (v *Verifiers) recall(key Hash) func() (Attested, error) {
	if answer := v.recent[key]; answer != nil {
		return answer
	}
	return v.older[key]
}

func (v *Verifiers) remember(key Hash, answer func() (Attested, error)) {
	if v.recent == nil || len(v.recent) >= rememberedHeaders {
		v.recent, v.older = map[Hash]func() (Attested, error){}, v.recent
	}
	v.recent[key] = answer
}
