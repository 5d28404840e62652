package client

import "crypto/rand"

// NewKey returns a key like those that the client makes for calls that have none.
func NewKey() string { return rand.Text() }
