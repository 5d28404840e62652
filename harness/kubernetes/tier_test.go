package kubernetes_test

import "tidewater.example/ferry/internal/testkit/tier"

func init() { tier.Select("harness/kubernetes") }
