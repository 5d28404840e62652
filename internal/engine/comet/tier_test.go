package comet

import "tidewater.example/ferry/internal/testkit/tier"

func init() { tier.Select("internal/engine/comet") }
