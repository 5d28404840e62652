package login_test

import "tidewater.example/ferry/internal/testkit/tier"

func init() { tier.Select("internal/gateway/login") }
