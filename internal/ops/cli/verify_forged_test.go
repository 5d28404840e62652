package cli_test

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
)

// forger has the true proof of a call from port, and the keys of the validators who signed it.
type forger struct {
	*testnet.Operator
	genuine string
	keys    []ed25519.PrivateKey
}

func newForger(o *testnet.Operator) *forger {
	f := &forger{Operator: o, genuine: filepath.Join(o.TempDir(), "genuine")}
	o.Expect("call port/echo customs/echo tea --key paid", 0, "executed")
	o.Expect("proof port/echo paid --out "+f.genuine, 0)
	port := o.Network().Ledger("port")
	for node, public := range port.LatestValidators() {
		key, err := identity.LoadKey(filepath.Join(o.Layout.SigningKeys(port, node), public.String()+".key"))
		o.Must(err)
		f.keys = append(f.keys, key)
	}
	return f
}

// resign writes the proof again, as the only statement of a block with another time, and a record that is edited.
func (f *forger) resign(at time.Time, edit *strings.Replacer) (file string) {
	p, claim := f.edited(edit)
	p.Outcomes = f.sign(f.keys, claim, at)
	return f.write(p)
}

func (f *forger) read() (p proof.Proof, outcomes route.Proof) {
	f.Decode(readFile(f.Operator, f.genuine), &p)
	return p, route.ReadProof(new(codec.NewReader(p.Outcomes)))
}

// edited returns the proof with another record, and the claim that it then needs.
func (f *forger) edited(edit *strings.Replacer) (proof.Proof, route.Claim) {
	p, outcomes := f.read()
	claim, err := route.DecodeClaim(route.OutcomesTopic, outcomes.Statement)
	f.Must(err)
	p.Record = []byte(edit.Replace(string(p.Record)))
	tree := route.Commit([][]byte{slices.Concat(p.Salt, p.Record)}).Root()
	claim.Value = tree[:]
	return p, claim
}

func (f *forger) rootOf(keys []ed25519.PrivateKey) route.TrustRoot {
	var validators []identity.PublicKey
	for _, key := range keys {
		validators = append(validators, identity.Public(key))
	}
	return f.Network().TrustRoot(f.Network().Ledger("port"), validators)
}

func (f *forger) attest(keys []ed25519.PrivateKey, header quorum.Header) []byte {
	root := f.rootOf(keys)
	attestation, err := quorum.Attest(root, keys, header)
	f.Must(err)
	if root.Kind != quorum.Kind {
		return append([]byte{0}, attestation...) // CometBFT's begin with a tag.
	}
	return attestation
}

// sign proves a claim as the only statement of its block.
func (f *forger) sign(keys []ed25519.PrivateKey, claim route.Claim, at time.Time) []byte {
	block := route.Commit([][]byte{claim.Statement()})
	header := quorum.Header{Height: claim.Height, TimeMs: at.UnixMilli(), Commitment: block.Root()}
	return block.Prove(0, f.attest(keys, header)).Append(nil)
}

func (f *forger) write(p proof.Proof) (file string) {
	encoded, err := json.Marshal(p)
	file = filepath.Join(f.TempDir(), "forged")
	f.Must(err)
	f.Must(os.WriteFile(file, encoded, 0o600))
	return file
}

// redate signs the true block again, and changes nothing but its time.
func (f *forger) redate(by time.Duration) (file string) {
	p, outcomes := f.read()
	was, err := attest.NewVerifiers().Attested(f.rootOf(f.keys), outcomes.Attestation)
	f.Must(err)
	outcomes.Attestation = f.attest(f.keys,
		quorum.Header{Height: was.Height, TimeMs: was.TimeMs + by.Milliseconds(), Commitment: was.Commitment})
	p.Outcomes = outcomes.Append(nil)
	return f.write(p)
}

// usurp seats a key of its own, some blocks after the true outcome, and has that sign a false one.
func (f *forger) usurp(blocksLater uint64) (file string) {
	p, claim := f.edited(strings.NewReplacer("tea", "rum"))
	own, at, rotation := []ed25519.PrivateKey{identity.NewKey()}, time.Now().Add(time.Hour), claim
	rotation.Topic, rotation.Value = route.RotationTopic, f.rootOf(own).Encode()
	rotation.Height += blocksLater
	claim.Height = rotation.Height + 1
	p.Rotations, p.Outcomes = append(p.Rotations, f.sign(f.keys, rotation, at)), f.sign(own, claim, at)
	return f.write(p)
}

func (f *forger) invent() string { return f.resign(time.Now(), strings.NewReplacer("tea", "rum")) }

// R14
func TestRetiredValidatorsCannotChangeAProofsTime(t *testing.T) {
	f := newForger(testnet.Running(t))
	var genuine, forged struct{ Time time.Time }
	f.Decode(f.OK("verify", f.genuine, "--json"), &genuine)
	f.Expect("admin rotate port", 0)
	f.Decode(f.OK("verify", f.resign(genuine.Time.AddDate(-1, 0, 0), strings.NewReplacer()), "--json"), &forged)
	if !forged.Time.Equal(genuine.Time) {
		t.Errorf("the call settled at %v, and verify says %v", genuine.Time, forged.Time)
	}
	stranger := " --trust-retired --keys " + t.TempDir()
	f.Expect("verify "+f.redate(0)+stranger, 0, `result "tea"`)
	for _, by := range []time.Duration{-time.Millisecond, time.Hour} {
		f.Expect("verify "+f.redate(by)+stranger, 1, "the ledger made no such block")
	}
}

// R14: the second set's forgeries begin with a true rotation.
func TestRetiredValidatorsCannotSeatAForger(t *testing.T) {
	for _, rotatedBefore := range []bool{false, true} {
		t.Run(fmt.Sprint(rotatedBefore), func(t *testing.T) {
			o := testnet.Running(t)
			if rotatedBefore {
				o.Expect("admin rotate port", 0)
			}
			f := newForger(o)
			o.Expect("admin rotate port", 0)
			stranger := " --trust-retired --keys " + t.TempDir()
			o.Expect("verify "+f.genuine+stranger, 0, `result "tea"`)
			for _, blocksLater := range []uint64{0, 1 << 30} {
				o.Expect("verify "+f.usurp(blocksLater)+stranger, 1, "the ledger made no such block")
			}
		})
	}
}

// reseatPort leaves port with two of its validators, and returns those.
func reseatPort(o *testnet.Operator) (validators string) {
	nodes := nodesOf(o, "port")
	o.Stop(append(nodes, "port.gateway0")...)
	lastBlock := func(node string) (height int) {
		_, said, _ := o.Try("calls", "port/echo", "--from", o.Layout.NodeData(node))
		_, err := fmt.Sscanf(said, "This copy of port ends at block %d", &height)
		o.Must(err)
		return height
	}
	latest := slices.MaxFunc(nodes, func(a, b string) int { return lastBlock(a) - lastBlock(b) })
	first, order := o.Network().Ledger("port").Validators, filepath.Join(o.TempDir(), "order")
	validators = fmt.Sprintf("%s,%s", first[0], first[1])
	o.OK("admin", "reseat", "port", order, "--validators", validators)
	o.OK("restore", "port", "--old-validators-gone", o.Layout.NodeData(latest), "--order", order)
	o.Start()
	return validators
}

// R14: the first validators attest no rotation if a reseat replaces them.
func TestValidatorsThatAReseatReplacedCannotForge(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	f := newForger(o)
	reseatPort(o)
	stranger := " --trust-retired --keys " + t.TempDir()
	for _, forged := range []string{f.invent(), f.redate(time.Hour), f.usurp(0)} {
		o.Eventually("verify "+forged+stranger, "NOT proven", "the ledger made no such block")
	}
	o.Expect("verify "+f.genuine+stranger, 0, `result "tea"`)
}

// R14: the first rotation leads from the present validators to the retired ones.
func TestValidatorsStayRetiredWhenTheirPredecessorsReturn(t *testing.T) {
	o := testnet.Running(t)
	var first []string
	for _, key := range o.Network().Ledger("port").Validators {
		first = append(first, key.String())
	}
	o.Expect("admin rotate port", 0)
	f := newForger(o)
	o.Expect("admin rotate port --validators "+strings.Join(first, ","), 0)
	o.Expect("verify "+f.invent(), 1, "the ledger made no such block")
	o.Expect("verify "+f.invent()+" --validators "+strings.Join(first, ","), 1, "the ledger made no such block")
	o.Expect("verify "+f.genuine, 0, `result "tea"`)
}

// R14: only the file on the machine that rotates hears of it, so an admin's second machine is as stale as any.
func TestAFileThatMissedARotationDoesNotVouchForItsValidators(t *testing.T) {
	f := newForger(testnet.Running(t))
	stale := filepath.Join(t.TempDir(), "network.toml")
	f.Must(os.WriteFile(stale, []byte(readFile(f.Operator, f.Layout.File)), 0o600))
	stranger := " --network " + stale + " --keys " + t.TempDir()
	peer := " --network " + stale + " --keys " + keysOf(f.Operator, "customs")
	f.Expect("verify "+f.genuine+stranger, 0, `result "tea"`)

	f.Expect("admin rotate port", 0)
	f.Expect("call port/echo customs/echo gin --key later", 0, "executed")
	later, forged := filepath.Join(t.TempDir(), "later"), f.invent()
	f.Expect("proof port/echo later --out "+later, 0)
	f.Expect("verify "+forged+stranger, 1, "who have retired")
	f.Expect("verify "+later+stranger, 0, `result "gin"`)

	f.Stop("port.gateway0", "port.node0")
	for _, machine := range []string{stranger, peer, " --network " + stale} {
		f.Expect("verify "+forged+machine, 1, "nothing here shows that", "--validators")
	}
}

// A member's own validators can sign any bytes as a name, such as those with which a terminal erases a line.
func TestAProofWithAnImpossibleNameIsRefused(t *testing.T) {
	f := newForger(testnet.Running(t))
	possible := "verify " + f.resign(time.Now(), strings.NewReplacer("echo", "ohce"))
	f.Expect(possible, 1, "the ledger made no such block")
	f.Stop("port.gateway0", "port.node0")
	f.Expect(possible+bySignaturesAlone(f.Operator), 0, "port/ohce -> customs/ohce")
	for _, edit := range [][]string{{"echo", "\x1b[2K"}, {"customs", "bank/x "}} {
		f.Expect("verify "+f.resign(time.Now(), strings.NewReplacer(edit...)), 1, "NOT proven", "cannot be a name")
	}
}
