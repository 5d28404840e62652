// Ferry carries ordered, exactly-once calls between services on different ledgers.
package main

import "tidewater.example/ferry/internal/cli"

func main() {
	cli.Main(cli.Options{})
}
