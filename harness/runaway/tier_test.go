package runaway_test

import "tidewater.example/ferry/internal/testkit/tier"

func init() { tier.Select("harness/runaway") }
