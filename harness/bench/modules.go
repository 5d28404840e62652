package bench

import (
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/wasm/gobuild"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/registry"
)

// deployModule has every ledger run the app as a WebAssembly module, if the scenario asks for that.
func (p *part) deployModule(ctx context.Context) error {
	if !p.plan.App.Wasm || !p.team.leads() {
		return nil
	}
	p.logf("deploying the app as a module")
	code, err := gobuild.Module(ctx, ".", "tidewater.example/ferry/harness/app", "Contract()")
	if err != nil {
		return fmt.Errorf("app.wasm needs the go command, and a checkout of Ferry as the working directory: %w", err)
	}
	module := registry.Module{Hash: sha256.Sum256(code), Bytes: len(code), Handlers: abi.SetOf(new(app.Contract()))}
	deploying, ctx := errgroup.WithContext(ctx)
	// Each of a ledger's nodes takes a core to compile.
	deploying.SetLimit(max(2, runtime.NumCPU()/2))
	for i := range p.bed.Network.Ledgers {
		deploying.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, startPatience)
			defer cancel()
			client, err := admin.Dial(p.bed.Network, p.layout, &p.bed.Network.Ledgers[i])
			if err != nil {
				return err
			}
			defer client.Close()
			if _, err = client.UploadModule(ctx, app.Name, module, code); err == nil {
				_, _, err = client.ActivateModule(ctx, admin.Activation{Contract: app.Name})
			}
			return err
		})
	}
	return deploying.Wait()
}
