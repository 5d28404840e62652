package postgres_test

import "tidewater.example/ferry/internal/testkit/tier"

func init() { tier.Select("internal/connect/postgres") }
