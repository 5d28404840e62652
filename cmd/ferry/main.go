// Ferry carries ordered, exactly-once calls between services on different ledgers.
package main

import (
	"github.com/spf13/cobra"

	"tidewater.example/ferry/contract"
	harnessapp "tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/bench"
	"tidewater.example/ferry/harness/check"
	"tidewater.example/ferry/internal/cli"
)

func main() {
	cli.Main(cli.Options{
		Contracts: map[string]contract.Contract{harnessapp.Name: harnessapp.Contract()},
		Commands:  []*cobra.Command{bench.Command(), check.Command()},
	})
}
