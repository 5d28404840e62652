package ledger

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"tidewater.example/ferry/internal/transport/spare"
)

// equal is proto.Equal by way of the encodings, which is quicker for long lists. A hub's gateway compares thousands of
// inboxes a second.
func equal(a, b proto.Message) bool {
	size := proto.Size(a)
	if size != proto.Size(b) {
		return false
	}
	buffer, options := spare.Get(2*size), proto.MarshalOptions{Deterministic: true, UseCachedSize: true}
	defer spare.Put(buffer)
	first, errFirst := options.MarshalAppend(buffer[:0:size], a)
	second, errSecond := options.MarshalAppend(buffer[size:size], b)
	return errFirst == nil && errSecond == nil && bytes.Equal(first, second)
}
