package documents

import (
	"context"
	"crypto/sha256"
	"errors"
	"path"
	"slices"
	"strings"

	"tidewater.example/ferry/internal/wire/document"
)

// Parts are gathered in a folder, which then is either sealed for one document or abandoned. Both are for good. Each
// writes its record before it looks for the other's, so a folder that has got a head is never abandoned, however long
// a gateway is paused. Only an erasure destroys a sealed folder.
//
// An upload begins in a folder that its salt names, and after an abandoned folder comes the next of a chain. A gateway
// of release 0.7.0 fetches into the folder of the ID and heeds no record, so that folder is never abandoned. A transfer
// begins in the next, unless such a gateway has begun it. All have the form of an ID, so only the records tell what a
// name is.
const (
	recordsFolder = "~names/"
	// A folder's records are the IDs for which it was sealed, and this.
	abandonedRecord = "abandoned"
	// An ID's are this before each folder that has had its parts.
	folderRecord = "in."
)

var errAbandoned = errors.New("what had come of the document has been swept; send it again")

// records are those of one name.
type records struct {
	// claims has several only if their uploads raced.
	claims    []document.ID
	abandoned bool
	folders   []string
}

func recordsOf(service, name string) string { return recordsFolder + partsOf(service, name) }

func (s shelf) records(ctx context.Context, service, name string) (r records, _ error) {
	objects, err := s.list(ctx, recordsOf(service, name))
	for _, object := range objects {
		record := path.Base(object.Name)
		folder, isFolder := strings.CutPrefix(record, folderRecord)
		switch id, err := document.ParseID(folder); {
		case err != nil:
			r.abandoned = r.abandoned || record == abandonedRecord
		case isFolder:
			r.folders = append(r.folders, folder)
		default:
			r.claims = append(r.claims, id)
		}
	}
	return r, err
}

func folderAfter(domain string, seed []byte) string {
	return document.ID(sha256.Sum256(append([]byte(domain), seed...))).String()
}

func nextFolder(folder string) string { return folderAfter("next", []byte(folder)) }

// homeOf is the first folder of an upload.
func homeOf(label *document.Label) string {
	salt := label.Salt()
	return folderAfter("folder", salt[:])
}

// present returns the first folder of a chain that is not abandoned, and the claims of the chain up to there.
func (s shelf) present(ctx context.Context, service, home string) (folder string, claims []document.ID, _ error) {
	for folder = home; ; folder = nextFolder(folder) {
		r, err := s.records(ctx, service, folder)
		for _, id := range r.claims {
			if !slices.Contains(claims, id) {
				claims = append(claims, id)
			}
		}
		if err != nil || !r.abandoned {
			return folder, claims, err
		}
	}
}

// index lets an erasure find a folder whatever becomes of the head.
func (s shelf) index(ctx context.Context, name copyName, folder string) error {
	return s.put(ctx, recordsOf(name.service, name.id.String())+folderRecord+folder, nil)
}

// A folder has one document, since it is destroyed whole.
var errOtherContent = invalid("that upload has stored other content: draw a new name for each file")

// seal comes before the head. Of two contents that race, at most one gets the folder.
func (s shelf) seal(ctx context.Context, h *head) error {
	if err := s.put(ctx, recordsOf(h.service, h.folder)+h.id.String(), nil); err != nil {
		return err
	}
	switch r, err := s.records(ctx, h.service, h.folder); {
	case err != nil:
		return err
	case r.abandoned:
		return errAbandoned
	case !slices.Contains(r.claims, h.id):
		return errUnlisted
	case len(r.claims) == 1:
		return nil
	}
	if won, err := s.has(ctx, h.folderName()+headName); won || err != nil {
		return err
	}
	return errOtherContent
}

var errUnlisted = errors.New("the store does not list an object that it has just taken")

// abandon destroys a folder's parts, unless it is sealed.
func (s shelf) abandon(ctx context.Context, service, folder string) (abandoned bool, _ error) {
	if r, err := s.records(ctx, service, folder); err != nil || len(r.claims) > 0 {
		return false, err
	}
	destroy := func() error { return s.destroy(ctx, partsOf(service, folder)) }
	err := s.putOrMakeRoom(ctx, recordsOf(service, folder)+abandonedRecord, destroy)
	if err != nil {
		return false, err
	}
	switch r, err := s.records(ctx, service, folder); {
	case err != nil || len(r.claims) > 0:
		return false, err
	case !r.abandoned:
		return false, errUnlisted
	}
	return true, destroy()
}

// abandonUpload first writes the mark that keeps a gateway of release 0.7.0 from finishing the upload.
func (s shelf) abandonUpload(ctx context.Context, service, folder string) (abandoned bool, _ error) {
	if r, err := s.records(ctx, service, folder); err != nil || len(r.claims) > 0 {
		return false, err
	}
	if err := s.mark(ctx, service, folder, sweptMark); err != nil && !isFull(err) {
		return false, err
	}
	return s.abandon(ctx, service, folder)
}

// putOrMakeRoom writes the record that should precede a destruction. In a full store it can only follow.
func (s shelf) putOrMakeRoom(ctx context.Context, record string, destroy func() error) error {
	err := s.put(ctx, record, nil)
	if isFull(err) {
		if err = destroy(); err == nil {
			err = s.put(ctx, record, nil)
		}
	}
	return err
}
