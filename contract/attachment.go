package contract

import "errors"

// Attachment names a document that goes with a call or a result. Its bytes are in no block, and no handler can read
// them.
type Attachment struct {
	// ID is a salted hash of the document, as 64 hexadecimal digits.
	ID string
	// Size is in bytes. The broker fills it in for a document that a handler attaches.
	Size int64
}

// The errors of a handler that attaches a document.
var (
	// ErrNoDocument means that no call or result has brought it to this service, or been sent with it by this service.
	ErrNoDocument = errors.New("no_document")
	// ErrErased means that the service's copy is erased.
	ErrErased = errors.New("document_erased")
)
