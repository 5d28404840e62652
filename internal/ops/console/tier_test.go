package console_test

import "tidewater.example/ferry/internal/testkit/tier"

func init() { tier.Select("internal/ops/console") }
