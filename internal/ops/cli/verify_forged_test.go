package cli_test

import (
	"crypto/ed25519"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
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
	for _, public := range port.LatestValidators() {
		key, err := identity.LoadKey(filepath.Join(o.Layout.ValidatorKeys("port"), public.String()+".key"))
		o.Must(err)
		f.keys = append(f.keys, key)
	}
	return f
}

// resign writes the proof again, as the only statement of a block with another time, and a record that is edited.
func (f *forger) resign(at time.Time, edit *strings.Replacer) (file string) {
	var p proof.Proof
	f.Decode(readFile(f.Operator, f.genuine), &p)
	statement := route.ReadProof(new(codec.NewReader(p.Outcomes))).Statement
	claim, err := route.DecodeClaim(route.OutcomesTopic, statement)
	f.Must(err)
	p.Record = []byte(edit.Replace(string(p.Record)))
	tree := route.Commit([][]byte{slices.Concat(p.Salt, p.Record)}).Root()
	claim.Value = tree[:]
	block := route.Commit([][]byte{claim.Statement()})
	var validators []ed25519.PublicKey
	for _, key := range f.keys {
		validators = append(validators, key.Public().(ed25519.PublicKey))
	}
	attestation, err := quorum.Attest(quorum.Root(validators), f.keys,
		quorum.Header{Height: claim.Height, TimeMs: at.UnixMilli(), Commitment: block.Root()})
	f.Must(err)
	p.Outcomes = block.Prove(0, attestation).Append(nil)
	encoded, err := json.Marshal(p)
	file = filepath.Join(f.TempDir(), "forged")
	f.Must(err)
	f.Must(os.WriteFile(file, encoded, 0o600))
	return file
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
