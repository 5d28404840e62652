// Package fuzz holds tests only: a fuzz target for each decoder of bytes that come from outside a
// ledger, and tests that damage valid input in every place.
//
// A decoder must do more than survive. What it accepts must encode to the same bytes again, since two
// encodings of one value would have two hashes, and what a verifier accepts must be what was signed.
package fuzz
