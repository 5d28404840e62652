package document_test

import (
	"bytes"
	"testing"

	"tidewater.example/ferry/internal/wire/document"
)

// The wanted values were computed with Python's hashlib, from the formats in docs/review/protocol.md.
func TestA1AnIDAndATicketFollowTheProtocol(t *testing.T) {
	content := bytes.Repeat([]byte("x"), document.PartBytes+3)
	m := &document.Manifest{Label: document.Label{Nonce: document.Hash{1}, Name: "a.pdf", MediaType: "application/pdf"}}
	m.Size = uint64(len(content))
	m.Parts = []document.Hash{m.Salt().OfPart(content[:document.PartBytes]), m.Salt().OfPart(content[:3])}
	id, err := m.Salt().Identify(bytes.NewReader(content))
	if err != nil || id != m.ID() || id.String() != "10173e677db9e4d1021406e6c234e2cb4fa213bc97ad1e15d8fa163854a7978a" {
		t.Errorf("the content has the ID %s, and its manifest %s: %v", id, m.ID(), err)
	}
	ticket := document.ID(document.Secret{2}.Ticket(id))
	if ticket.String() != "9c8030e849e105a929ecce33b536e5fd70da36efce4bd004b9ea5caa8dd56759" {
		t.Errorf("the ticket is %s", ticket)
	}
	encoded := m.Append(nil)
	for at := range encoded {
		encoded[at] ^= 1
		if _, err := document.DecodeManifest(encoded, id); err == nil {
			t.Errorf("a manifest is taken with byte %d changed", at)
		}
		encoded[at] ^= 1
	}
	if _, err := document.DecodeManifest(encoded, id); err != nil {
		t.Error(err)
	}
}

func TestA3APieceOpensOnlyAtItsPlaceAndWithItsSecret(t *testing.T) {
	sealed := document.Secret{1}.Cipher(document.ID{1}).Seal(1, []byte("part"))
	for _, c := range []struct{ secret, id, piece byte }{{1, 1, 1}, {2, 1, 1}, {1, 2, 1}, {1, 1, 2}} {
		_, err := document.Secret{c.secret}.Cipher(document.ID{c.id}).Open(uint32(c.piece), bytes.Clone(sealed))
		if (err == nil) != (c.secret+c.id+c.piece == 3) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
