package decide

// Hash is a SHA-256 digest.
type Hash = [32]byte

// Address is CometBFT's name for a validator key, as a string so that it can be compared.
type Address string

// Turns lists every validator of a set, in the order in which they propose.
type Turns []Address

// Proposer is the validator whose turn a round is.
func (t Turns) Proposer(height int64, round int32) Address {
	return t[(height+int64(round))%int64(len(t))]
}

// Kind says what is signed at a step.
type Kind uint8

// The kinds are in the order in which a round signs them.
const (
	Proposal Kind = iota
	Prevote
	Precommit
	// Passed is no signature. It stands for a round in which the validator signs nothing more.
	Passed
)

// Step is a place for one signature of a validator.
type Step struct {
	Height int64
	Round  int32
	Kind   Kind
}

// MaxRounds is how many rounds of a height a step's number has room for.
const MaxRounds = 1 << 22

// Number rises as consensus goes on.
func (s Step) Number() uint64 {
	return (uint64(s.Height)*MaxRounds|uint64(s.Round))<<2 | uint64(s.Kind)
}

// StepNumbered undoes Number.
func StepNumbered(number uint64) Step {
	return Step{int64(number >> 2 / MaxRounds), int32(number >> 2 % MaxRounds), Kind(number % 4)}
}

// BlockID is what a vote is for. The zero value is nothing.
type BlockID struct {
	Hash, PartsHash Hash
	Parts           uint32
}

// Vote is a prevote or a precommit.
type Vote struct {
	Step
	Validator Address
	// Seat is the validator's place in CometBFT's order of the set.
	Seat      int32
	Block     BlockID
	Signature []byte
}
