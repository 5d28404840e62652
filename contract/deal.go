package contract

// Leg is one ledger's part of a deal.
type Leg struct {
	To   Address
	Lane uint8
	// Payload is read by this leg's ledger alone.
	Payload []byte
	// Attachments go to that ledger alone too.
	Attachments []Attachment `json:",omitempty"`
}

// Deal is a call to several ledgers, all of which commit or none.
type Deal struct {
	// ID is the same on every ledger, and binds the terms and each leg's place and payload.
	ID string
	// Legs have their payloads only in Propose.
	Legs []Leg
	// Terms are a copy of what every leg sees, or nil. The deal commits only if all prepared on these very bytes.
	Terms []byte `json:",omitempty"`
}
