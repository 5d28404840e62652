package carriage

import "sync/atomic"

// Passed counts the bytes of documents that a gateway has stored or read. Those that apps send and fetch make garbage
// far faster than calls do, and the collector must not take that for a reason to let the heap grow.
var Passed atomic.Uint64
