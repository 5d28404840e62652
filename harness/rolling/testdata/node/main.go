// Node is the build that a ledger upgrades to: the test compiles it with the next version of the rules.
package main

import (
	"tidewater.example/ferry/harness/rolling"
	"tidewater.example/ferry/node"
)

func main() { node.Main(rolling.Next()) }
