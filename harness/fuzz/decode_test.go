package fuzz

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"iter"
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func mustMatch(t *testing.T, accepted, encodedAgain []byte) {
	t.Helper()
	if !bytes.Equal(accepted, encodedAgain) {
		t.Fatalf("one value has two encodings:\n%x\n%x", accepted, encodedAgain)
	}
}

// fuzzCanonical fuzzes a function that decodes its input and encodes the value again.
func fuzzCanonical(f *testing.F, recode func([]byte) ([]byte, error), seeds ...[]byte) {
	for _, seed := range seeds {
		if _, err := recode(seed); err != nil {
			f.Fatalf("seed %x: %v", seed, err)
		}
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if again, err := recode(input); err == nil {
			mustMatch(t, input, again)
		}
	})
}

func FuzzCodec(f *testing.F) {
	fuzzCanonical(f, func(input []byte) ([]byte, error) {
		r := codec.NewReader(input)
		return codec.AppendBytes(codec.AppendBool(codec.AppendUints(nil, r.Uint(), uint64(r.Int())), r.Bool()),
			r.Bytes()), r.Done()
	}, []byte("\x80\x01\x00\x01\x02hi"))
}

func FuzzSegment(f *testing.F) {
	fuzzCanonical(f, func(input []byte) (again []byte, err error) {
		r := codec.NewReader(input)
		for r.Len() > 0 {
			message := route.ReadMessage(&r)
			again = message.AppendTo(again)
		}
		return again, r.Done()
	}, newShipment(f).bodies...)
}

func FuzzSeal(f *testing.F) {
	fuzzCanonical(f, func(input []byte) ([]byte, error) {
		seal, err := route.DecodeSeal(input)
		return seal.Statement(), err
	}, newShipment(f).seal.Statement())
}

func FuzzProof(f *testing.F) {
	fuzzCanonical(f, func(input []byte) ([]byte, error) {
		r := codec.NewReader(input)
		return route.ReadProof(&r).Append(nil), r.Done()
	}, newShipment(f).proof.Append(nil))
}

func FuzzClaim(f *testing.F) {
	fuzzCanonical(f, func(input []byte) ([]byte, error) {
		claim, err := route.DecodeClaim(route.OutcomesTopic, input)
		return claim.Statement(), err
	}, route.Claim{
		Topic: route.OutcomesTopic, Network: "net", Ledger: "port", Height: 300, Value: []byte("root"),
	}.Statement())
}

func FuzzTrustRoot(f *testing.F) {
	fuzzCanonical(f, func(input []byte) ([]byte, error) {
		root, err := route.DecodeTrustRoot(input)
		return root.Encode(), err
	}, newValidators(1, 2).root.Encode())
}

func FuzzChange(f *testing.F) {
	terms := registry.DefaultTerms(1000, 8<<20, time.Second)
	peer := registry.Peer{Name: "bank", Root: newValidators(1, 1).root, Send: terms, Accept: terms}
	before := &registry.Registry{
		Admin: registry.Key{1}, Peers: []registry.Peer{peer},
		Services: []registry.Service{{Name: "gate", Contract: "echo"}},
	}
	fuzzCanonical(f, func(input []byte) ([]byte, error) {
		change, _, err := registry.DecodeChange(input)
		if after, refusal := before.With(change); err == nil && refusal == nil {
			// A registry that could not be read back would stop the ledger at its next block.
			if _, err := registry.Decode(after.Encode()); err != nil {
				panic(err)
			}
		}
		return change.Encode(), err
	},
		registry.Change{SetPeer: &peer}.Encode(),
		registry.Change{SetService: &registry.Service{
			Name: "gate", Contract: "echo", Callers: []string{"bank/*"},
		}}.Encode(),
		registry.Change{SetToken: &registry.Token{
			Name: "app", Hash: registry.Key{2}, Services: []string{"*"},
		}}.Encode(),
		registry.Change{Waive: &registry.Waiver{From: "gate", Peer: "bank", To: "pay", Index: 4}}.Encode(),
		registry.Change{Thaw: &registry.Thaw{Peer: "bank", AheadMs: 5}}.Encode())
}

var (
	bankTarget = txn.Target{Network: "net", Ledger: "bank"}
	gatewayKey = key(100)
)

func signedBatch() []byte {
	peer := contract.Address{Ledger: "port", Service: "gate"}
	batch := txn.Batch{Session: txn.Session{Signer: [32]byte(gatewayKey[ed25519.SeedSize:])}, Sequence: 1,
		Ops: []txn.Op{
			{
				Kind: txn.Send, Service: "pay", Key: "b", After: "a", Peer: peer, Lane: 2, Timeout: time.Minute,
				Body: []byte("payload"),
			},
			{Kind: txn.Withdraw, Service: "pay", Key: "c"},
			{Kind: txn.Cancel, Service: "pay", Key: "b"},
			{Kind: txn.Vote, Service: "pay", Peer: peer, Index: 1, Round: 1, Accept: true, Body: []byte("result")},
			{Kind: txn.Ballot, Service: "pay", Peer: peer, Round: 1, Votes: []txn.Cast{
				{Index: 1, Answer: txn.Passes}, {Index: 2, Answer: txn.Accepts, Result: []byte("result")},
			}},
			{Kind: txn.Sign, Service: "pay", Peer: peer, Round: 1, Accept: true, Index: 3, Timeout: time.Second},
			{Kind: txn.Join, Service: "pay", Round: 1 << 32},
			{Kind: txn.Leave, Service: "pay", Round: 1 << 32},
			{Kind: txn.Applied, Service: "pay", Index: 7, Accept: true},
			{Kind: txn.Admin, Body: registry.Change{Thaw: &registry.Thaw{Peer: "port"}}.Encode()},
		}}
	return batch.Sign(bankTarget, gatewayKey)
}

// sign signs any bytes as a batch for bank, so that the fuzzer gets past the signature.
func sign(unsigned []byte) []byte {
	digest := sha256.Sum256(unsigned)
	return slices.Concat(unsigned,
		ed25519.Sign(gatewayKey, append([]byte("ferry/batch/v1\x03net\x04bank"), digest[:]...)))
}

func FuzzBatch(f *testing.F) {
	valid := signedBatch()
	fuzzCanonical(f, func(unsigned []byte) ([]byte, error) {
		tx, err := txn.Parse(bankTarget, sign(unsigned))
		if err != nil || tx.Batch == nil {
			return unsigned, err
		}
		again := tx.Batch.Sign(bankTarget, gatewayKey)
		return again[:len(again)-ed25519.SignatureSize], nil
	}, valid[:len(valid)-ed25519.SignatureSize])
}

func TestEveryByteOfABatchCounts(t *testing.T) {
	valid := signedBatch()
	if _, err := txn.Parse(bankTarget, valid); err != nil {
		t.Fatal(err)
	}
	for at := range valid {
		changed := slices.Clone(valid)
		changed[at] ^= 1
		if _, err := txn.Parse(bankTarget, changed); err == nil {
			t.Errorf("accepted with byte %d changed", at)
		}
	}
	for _, other := range []txn.Target{
		{Network: "net", Ledger: "port"}, {Network: "other", Ledger: "bank"}, {Network: "netb", Ledger: "ank"},
	} {
		if _, err := txn.Parse(other, valid); err == nil {
			t.Errorf("accepted by %+v", other)
		}
	}
}

func recodeSection[T any, P interface {
	*T
	AppendTo([]byte) []byte
}](decode func([]byte) iter.Seq2[T, error]) func([]byte) ([]byte, error) {
	return func(section []byte) (again []byte, err error) {
		for value, err := range decode(section) {
			if err != nil {
				return nil, err
			}
			again = P(&value).AppendTo(again)
		}
		return again, nil
	}
}

var place = event.Place{Peer: "bank", Pair: gateToPay, Index: 200}

func FuzzResults(f *testing.F) {
	fuzzCanonical(f, recodeSection(event.Results), (&event.BatchResult{Sequence: 4, Results: []event.Result{
		{Code: event.Saved, Place: event.Place{Index: 3}}, {Code: event.Known, Place: place, SavedHeight: 2},
		{Code: event.Full, RetryAfter: time.Second, Detail: "full"},
	}}).AppendTo(nil))
}

func FuzzOutcomes(f *testing.F) {
	fuzzCanonical(f, recodeSection(event.Outcomes),
		(&event.Outcome{Place: place, Key: "key", Waived: true, Result: make([]byte, 130)}).AppendTo(nil))
}

func FuzzVerdicts(f *testing.F) {
	fuzzCanonical(f, recodeSection(event.Verdicts),
		(&event.Verdict{Place: place, Payload: []byte("payload"), Result: []byte("result")}).AppendTo(nil))
}

func FuzzOffers(f *testing.F) {
	fuzzCanonical(f, recodeSection(event.Offers), (&event.Offer{Place: place, Last: 300, Round: 2}).AppendTo(nil))
}

func FuzzLogs(f *testing.F) {
	fuzzCanonical(f, recodeSection(event.Logs), (&event.Log{Service: "gate", Data: []byte("data")}).AppendTo(nil))
}

func FuzzNotices(f *testing.F) {
	fuzzCanonical(f, recodeSection(event.Notices),
		(&event.Notice{Kind: event.Frozen, Peer: "bank", Text: "fork"}).AppendTo(nil))
}
