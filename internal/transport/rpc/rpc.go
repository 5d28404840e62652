// Package rpc makes every Connect client, and package rpcserver every server, so that all links share one set of
// guarantees: TLS 1.3 with pinned keys, no compression, bounded messages, and no connection that outlives a silent
// peer. Apps reach gateways over HTTP. Ferry's own processes reach ledgers in package mux's format.
//
// Silence is found at two levels. The kernel gives up on unacknowledged data, and probes an idle connection on which
// something is awaited. That finds a cut network within seconds and wakes no process. Pings find a peer whose kernel
// answers though its process does not; each wakes both ends, so they are rare unless a client with few connections
// asks for more.
package rpc

import (
	"time"
)

// DefaultMaxMessageBytes holds the largest delivery several times over.
const DefaultMaxMessageBytes = 32 << 20

// MaxTokenBytes bounds a bearer token, which a server must hold before it knows who asks.
const MaxTokenBytes = 16 << 10

// RulesHeader is on a gateway's health check from rules 5 on, and has the newest rules that the gateway knows.
// Releases up to 0.7.0 all say 5.
const RulesHeader = "Ferry-Rules"

// ExpiryHeader is on a gateway's health check while its ordinary certificate is near or past its end, and says when.
const ExpiryHeader = "Ferry-Certificate-Expires"

// StoreHeader is there while something is wrong with its store of documents, and says what.
const StoreHeader = "Ferry-Documents-Trouble"

// These bounds are shared with package rpcserver.
const (
	// Every open request stream keeps a buffer of one frame.
	FrameBytes = 64 << 10
	// A stream's window holds a whole delivery, and one blocked stream cannot fill its connection's.
	StreamWindowBytes     = 4 << 20
	ConnectionWindowBytes = 4 * StreamWindowBytes

	dialTimeout = 3 * time.Second
	// A handshake may wait behind those of every other process that has just started.
	HandshakeTimeout = 10 * time.Second
	defaultPing      = 10 * time.Second
	// Clients ping first, so a server pings only those that have gone quiet.
	ServerPing = 3 * defaultPing
)
