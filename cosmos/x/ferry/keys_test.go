package ferry_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// R19: each of two adapters calls the other's key lost as soon as it may. Routes move only under the sound one's.
func TestOneOfTwoAdaptersCannotKeepItsOwnKeyInForce(t *testing.T) {
	var wrong error
	// The faulty one may also bide its time.
	for _, pause := range []time.Duration{0, 61 * time.Second, 121 * time.Second} {
		f := newFixture(t)
		params := f.status().Params
		params.Adapters = append(params.Adapters, f.admin.String())
		f.want(f.block(f.sign(ampleGas, &modulev1.MsgUpdateParams{Authority: f.admin.String(), Params: params})), nil)
		f.now = time.Now()
		replaces := func(adapter ed25519.PrivateKey) bool {
			msg := &modulev1.MsgProposeKey{
				Sender: link.AddressOf(adapter.Public().(ed25519.PublicKey)).String(),
				Key:    make([]byte, 32), Seed: make([]byte, 32),
				Replaces: broker.New(broker.Config{Ledger: f.world.Ledger}).View(f).OwnKey().Number,
			}
			_, _ = rand.Read(msg.Key)
			f.nonce = time.Until(f.now)
			return f.block(f.signAs(adapter, ampleGas, msg)).TxResults[0].Code == 0
		}
		const step, span = 4 * time.Second, 8 * time.Minute
		sound, faulty := f.world.Admin, f.validators[0]
		var served time.Duration
		var faultyLast time.Time
		// The first key takes no turn, so the faulty adapter starts one turn ahead.
		for serving, end := !replaces(faulty), f.now.Add(span); f.now.Before(end); f.now = f.now.Add(step) {
			serving = serving || replaces(sound)
			if serving && f.now.Sub(faultyLast) >= pause && replaces(faulty) {
				serving, faultyLast = false, f.now
			}
			if serving {
				served += step
			}
		}
		if served < span/4 {
			t.Errorf("with pauses of %v, the sound adapter's key served for %v of %v", pause, served, span)
		} else if served < span*3/4 {
			wrong = fmt.Errorf("with pauses of %v, routes stood still for %v of %v", pause, span-served, span)
		}
	}
	openbug.Shows(t, "Two adapters are less available than one", wrong)
}
