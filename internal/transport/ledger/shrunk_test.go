package ledger_test

import (
	"context"
	"crypto/ed25519"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
)

func registryWith(validators int) string {
	var keys []ed25519.PublicKey
	for range validators {
		keys = append(keys, identity.NewKey().Public().(ed25519.PublicKey))
	}
	settings := registry.Registry{Root: quorum.Root(keys)}
	settings.Root.Kind = comet.Kind
	return string(settings.Encode())
}

// The file has seven validators and a spare. They become four, and seven again. Each time all but three nodes stop.
func TestARunningReaderLearnsHowManyValidatorsThereAre(t *testing.T) {
	var stage atomic.Uint64
	seven, four := registryWith(7), registryWith(4)
	stages := []struct {
		registry string
		running  int
		answers  bool
	}{{seven, 8, true}, {seven, 3, false}, {four, 8, true}, {four, 3, true}, {seven, 8, true}, {seven, 3, false}}
	var nodes []*witness
	for node := range 8 {
		nodes = append(nodes, &witness{say: func(context.Context) (uint64, string, error) {
			at := stage.Load()
			if node >= stages[at].running {
				return 0, "", connect.NewError(connect.CodeUnavailable, "off")
			}
			return at + 1, stages[at].registry, nil
		}})
	}
	client := clientOf(t, serve(t, 7, nodes...))
	for at, now := range stages {
		stage.Store(uint64(at))
		if _, err := client.Registry(t.Context(), &ledgerv1.RegistryRequest{}); (err == nil) != now.answers {
			t.Errorf("at stage %d, %d nodes give %v", at, now.running, err)
		}
	}
}

// The file has six validators. Two have become spares, so two nodes may lie.
func TestAValidatorAndASpareMisleadNoReaderAfterTheSetHasShrunk(t *testing.T) {
	lie, off := says(7, "lie"), refuses(connect.CodeUnavailable)
	client := clientOf(t, serve(t, 6, lie, lie, off, off, off, off))
	if response, err := client.Registry(t.Context(), &ledgerv1.RegistryRequest{}); err == nil {
		t.Errorf("the read gives %q", response.GetRegistry())
	}
}

// Three of the four present validators run, and the four spares are off. One reader's file still has seven validators.
func TestAReaderNeedsNoMoreNodesThanAShrunkSetHasAtWork(t *testing.T) {
	read := func(validatorsInFile int) error {
		up, off := says(7, "true"), refuses(connect.CodeUnavailable)
		nodes := serve(t, validatorsInFile, up, up, up, off, off, off, off, off)
		_, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{})
		return err
	}
	if err := read(4); err != nil {
		t.Fatal(err)
	}
	openbug.Shows(t, "A gateway that starts does not know of a smaller set", read(7))
}
