package mesh

import "context"

// Tamper returns the messages that a peer is sent in place of one. It may be called for several peers at once.
type Tamper func(peer int, message []byte) [][]byte

type tamperKey struct{ lane int }

// WithTamper returns a context in which Run passes all that it sends on a lane through tamper. It is for tests
// that need a real node to misbehave.
func WithTamper(ctx context.Context, lane int, tamper Tamper) context.Context {
	return context.WithValue(ctx, tamperKey{lane}, tamper)
}

func tamperOf(ctx context.Context, lane int) Tamper {
	tamper, _ := ctx.Value(tamperKey{lane}).(Tamper)
	return tamper
}
