// Package decide holds one node's decisions about its ledger's consensus. It has no clock, goroutine or I/O.
package decide
