// Ferry-cosmos is the ferry command line with the Cosmos engine, the example chain and the test harness.
package main

import (
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/adapter"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/example/payment"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/bench"
	"tidewater.example/ferry/harness/check"
	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/node"
)

func main() {
	engine := local.Engine()
	node.Run(node.Options{
		// The payment contract's handlers are in the chain. An adapter needs only its name.
		Contracts: map[string]contract.Contract{payment.Name: {}, app.Name: app.Contract(), deal.Name: deal.Contract()},
		Engines:   []chain.Engine{engine},
		Commands:  append(local.Commands(), adapter.Command(), bench.Command(engine), check.Command()),
	})
}
