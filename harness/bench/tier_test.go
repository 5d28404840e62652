package bench

import "tidewater.example/ferry/internal/testkit/tier"

func init() { tier.Select("harness/bench") }
