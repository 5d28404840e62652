// Node is the program that the network starts with: the test compiles it in the last release's source.
package main

import (
	"tidewater.example/ferry/harness/upgrade"
	"tidewater.example/ferry/node"
)

func main() { node.Main(upgrade.Contracts()) }
