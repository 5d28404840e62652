package connect

import "tidewater.example/ferry/client"

// Attachment is what an app learns of a document. It gets the content from a gateway.
type Attachment struct {
	ID   string `json:"id"`
	Size uint64 `json:"size"`
}

// AttachmentsOf returns nil for none.
func AttachmentsOf(attachments []*client.Attachment) (shown []Attachment) {
	for _, a := range attachments {
		shown = append(shown, Attachment{a.Id, a.Size})
	}
	return shown
}

// Attach names documents by their IDs.
func Attach(ids []string) (attachments []*client.Attachment) {
	for _, id := range ids {
		attachments = append(attachments, &client.Attachment{Id: id})
	}
	return attachments
}
