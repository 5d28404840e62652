package submit

import "tidewater.example/ferry/internal/testkit/tier"

func init() { tier.Select("internal/gateway/submit") }
