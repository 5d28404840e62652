// Ferry-trade is all that it takes to run ledgers with one's own contracts.
package main

import (
	"tidewater.example/ferry/examples/trade"
	"tidewater.example/ferry/node"
)

func main() { node.Main(trade.Contracts()) }
