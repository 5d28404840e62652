// Ferry carries ordered, exactly-once calls between services on different ledgers.
//
// This binary adds the trade example, its demo and the test harness to the standard command line.
package main

import (
	"github.com/spf13/cobra"

	"tidewater.example/ferry/examples/trade"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/bench"
	"tidewater.example/ferry/harness/check"
	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/internal/ops/demo"
	"tidewater.example/ferry/node"
)

func main() {
	contracts := trade.Contracts()
	contracts[app.Name], contracts[deal.Name] = app.Contract(), deal.Contract()
	contracts[app.PaymentsName] = app.Payments()
	node.Run(node.Options{
		Contracts: contracts, Commands: []*cobra.Command{demo.Command(), bench.Command(), check.Command()},
	})
}
