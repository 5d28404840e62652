package signing_test

import "tidewater.example/ferry/internal/testkit/tier"

func init() { tier.Select("internal/signing") }
