package netfile

import (
	"encoding/base64"

	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/limit"
)

// Ferry's own engines. A ledger that has a TrustRoot may name any other, which an adapter then serves.
const (
	Sim   = "sim"
	Comet = "comet"
)

// Traits are what the file and the commands need to know of an engine. Code asks for a trait, and never
// compares an engine's name.
type Traits struct {
	// Simulated means that one node holds every validator key, and makes blocks on a schedule.
	Simulated bool
	// Consensus means that each validator is one of Ferry's nodes, and has a consensus address.
	Consensus bool
	// Attached means that Ferry does not make the blocks. Each node is an adapter beside the chain's own.
	Attached bool
	// rootKind is the kind of trust root that lists the validators' keys.
	rootKind string
}

// ownEngines cannot ask the engines or their verifiers, since that would link CometBFT into every app.
var ownEngines = map[string]Traits{
	Sim:   {Simulated: true, rootKind: quorum.Kind},
	Comet: {Consensus: true, rootKind: "comet"},
}

// Traits describes the ledger's engine.
func (l *Ledger) Traits() Traits { return TraitsOf(l.Engine) }

// TraitsOf describes an engine.
func TraitsOf(engine string) Traits {
	if traits, own := ownEngines[engine]; own {
		return traits
	}
	return Traits{Attached: true}
}

// TrustRoot is an attached ledger's trust root at its genesis. Only the verifier of that kind reads its data.
type TrustRoot struct {
	Kind string `toml:"kind"`
	Data Base64 `toml:"data"`
}

// Base64 is bytes that the file has in standard base64.
type Base64 []byte

// MarshalText implements encoding.TextMarshaler.
func (b Base64) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, b), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Base64) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	*b = decoded
	return err
}

func (c *checker) engine(at string, l *Ledger) {
	traits := l.Traits()
	switch {
	case traits.Attached && l.TrustRoot == nil:
		c.addf(at+"engine", "%.80q is not an engine: want %q or %q, or a trust_root for any other",
			l.Engine, Sim, Comet)
	case traits.Attached:
		c.add(at+"engine", CheckName(l.Engine))
		c.add(at+"trust_root.kind", CheckName(l.TrustRoot.Kind))
		if size := len(l.TrustRoot.Data); size == 0 || size > limit.RootBytes {
			c.addf(at+"trust_root.data", "has %d bytes: want 1 to %d", size, limit.RootBytes)
		}
		if len(l.Validators)+len(l.Rotations) > 0 {
			c.addf(at+"validators", "must be left out, with any rotations: the trust_root takes their place")
		}
	case l.TrustRoot != nil:
		c.addf(at+"trust_root", "is not for a %s ledger, whose validators make its trust root", l.Engine)
	}
	if !traits.Simulated && l.Assist != nil {
		c.addf(at+"assist", "is only for simulated ledgers")
	}
}
