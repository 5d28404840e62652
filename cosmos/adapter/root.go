package adapter

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"time"

	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/node"
)

func printRoot(ctx context.Context, s Session, _ []string) error {
	encoded, err := agreedRoot(ctx, s.Ledger, s.rootAt)
	if err != nil {
		return node.Next(err, "check each node's chain.grpc, and run this where enough of those are in reach")
	}
	root, err := attestation.DecodeRoot(encoded)
	if err != nil {
		return err
	}
	expires := time.UnixMilli(root.ExpiresMs).UTC().Format(time.RFC3339)
	return node.Print(s.Command, map[string]any{"root": encoded, "expires": expires}, func(w io.Writer) {
		fmt.Fprintln(w, base64.StdEncoding.EncodeToString(encoded))
	})
}

// rootAt asks one adapter's full node.
func (s Session) rootAt(ctx context.Context, adapter int) ([]byte, error) {
	settings := s.Ledger.Nodes[adapter].Settings
	full, err := link.Dial(settings[SettingRPC], settings[SettingGRPC])
	if err != nil {
		return nil, err
	}
	defer full.Close()
	status, err := full.Module.Status(ctx, &modulev1.StatusRequest{})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", settings[SettingGRPC], err)
	}
	return status.Root, nil
}

// agreedRoot returns a root that a sound full node gives, since peers will believe whoever holds its keys.
func agreedRoot(ctx context.Context, l *node.Ledger, ask func(context.Context, int) ([]byte, error)) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		root []byte
		err  error
	}
	asked := oneForEachFullNode(l)
	answers := make(chan answer, len(asked))
	for _, adapter := range asked {
		go func() {
			root, err := ask(ctx, adapter)
			answers <- answer{root, err}
		}()
	}
	needed, alike := min(l.Believed(), len(asked)), map[string]int{}
	failures := fmt.Errorf("no one root comes from %d different full nodes", needed)
	for range asked {
		given := <-answers
		if given.err != nil {
			failures = errors.Join(failures, given.err)
		} else if alike[string(given.root)]++; alike[string(given.root)] == needed {
			return given.root, nil
		}
	}
	return nil, failures
}

// oneForEachFullNode leaves out the adapters that name an earlier one's full node. One with no address counts.
func oneForEachFullNode(l *node.Ledger) (adapters []int) {
	named := map[string]bool{}
	for adapter, n := range l.Nodes {
		if address := n.Settings[SettingGRPC]; address == "" || !named[address] {
			named[address], adapters = true, append(adapters, adapter)
		}
	}
	return adapters
}
