package proof_test

import (
	"reflect"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// The ledger settles one call, so no other outcome may ever verify.
func FuzzVerify(f *testing.F) {
	ledgers := brokertest.New(f, brokertest.Terms(), brokertest.Spec{Name: "bank"}, brokertest.Spec{Name: "port"})
	bank, port := ledgers[0], ledgers[1]
	trusted := proof.Trust{Network: brokertest.Network, Ledger: "bank", Root: bank.View().Registry().Root}
	keys, root := brokertest.Validators("second")
	bank.Keys = append(bank.Keys, keys...)
	bank.Admin(registry.Change{Rotate: &root})
	bank.Do(txn.Op{
		Kind: txn.Send, Service: "echo", Key: "one", Peer: contract.Address{Ledger: "port", Service: "echo"},
		Body: []byte("one"),
	})
	port.Receive(bank)
	bank.Receive(port)
	valid, err := proof.Export(f.Context(), memory{bank}, "echo", "one")
	if err != nil {
		f.Fatal(err)
	}
	verifiers := brokertest.Verifiers()
	want, err := proof.Verify(verifiers, trusted, valid)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(valid.Rotations[0], valid.Outcomes, valid.Path, valid.Salt, valid.Record)
	f.Fuzz(func(t *testing.T, rotation, outcomes, path, salt, record []byte) {
		untrusted := &proof.Proof{
			Format: proof.Format, Ledger: "bank", Rotations: [][]byte{rotation}, Outcomes: outcomes, Path: path,
			Salt: salt, Record: record,
		}
		if got, err := proof.Verify(verifiers, trusted, untrusted); err == nil && !reflect.DeepEqual(got, want) {
			t.Fatalf("proved %+v", got)
		}
	})
}
