package catchup

import (
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

const noteTag = 1

// Note stands in for a block's attestation in the store's log, whether the block was run or copied. It has the root
// that is to attest the block, and the attestation of the block before. So the log has every attestation but the last,
// which is made again.
func Note(root route.TrustRoot, before *ledgerv1.Block) []byte {
	note := codec.AppendBytes([]byte{noteTag}, root.Encode())
	if IsNote(before.GetAttestation()) {
		return note
	}
	return append(note, before.GetAttestation()...)
}

// IsNote tells a Note from an attestation.
func IsNote(attestation []byte) bool { return len(attestation) > 0 && attestation[0] == noteTag }

// SplitNote returns a Note's encoded root, and the attestation in it.
func SplitNote(note []byte) (root, previous []byte) {
	in := codec.NewReader(note[1:])
	root = in.Bytes()
	return root, in.Rest()
}
