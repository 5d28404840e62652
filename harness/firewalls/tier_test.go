package firewalls_test

import "tidewater.example/ferry/internal/testkit/tier"

func init() { tier.Select("harness/firewalls") }
