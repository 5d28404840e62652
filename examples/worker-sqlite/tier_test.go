package main

import "tidewater.example/ferry/internal/testkit/tier"

func init() { tier.Select("examples/worker-sqlite") }
