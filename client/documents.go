package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/transport/failover"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/txn"
)

// Attachment names a document. Upload returns one, and offers, decisions and outcomes bring them.
type Attachment = ferryv1.Attachment

// Document is a file to upload.
type Document struct {
	// Service may be empty if the token has only one. Only that service can attach or read the document.
	Service string
	// Name and MediaType go with the content, and into no block.
	Name, MediaType string
	// Content has 1 byte to 1 GiB, and is read from its start. It must not change meanwhile.
	Content io.ReadSeeker
	// SHA256, if set, must be the content's.
	SHA256 []byte
	// Progress, if set, hears how many bytes have been sent.
	Progress func(sent int64)
}

// documentLinks reach the gateways on connections of their own, so that no call waits behind a document's bytes.
type documentLinks struct {
	*failover.Set
	// enrolled has the services for which the ledger is known to refuse a gateway that would drop attachments.
	enrolled sync.Map
	// erasedAt is the block of the latest erasure that the app has been told of.
	erasedAt atomic.Uint64
}

type documentService = ferryv1connect.DocumentServiceClient

// withDocuments is retry for DocumentService. A gateway that lacks it is left for the next, and so is one that has
// not reached the block at floor.
func (c *Client) withDocuments(
	ctx context.Context, floor uint64, try func(context.Context, *attempt, documentService) error,
) error {
	lacking, heard := 0, c.heard.Load()
	return c.retryAt(ctx, c.documents.Set, func(ctx context.Context, a *attempt) error {
		if floor > 0 {
			if err := caughtUp(ctx, a, floor); err != nil {
				return err
			}
		}
		err := try(ctx, a, a.Documents)
		// The gateway may not have reached the block whose outcome named the document.
		if heard > 0 && failureOf(err).GetCause() == ferryv1.Cause_CAUSE_NOT_FOUND {
			if err = caughtUp(ctx, a, heard); err == nil {
				err = try(ctx, a, a.Documents)
			}
		}
		if connect.CodeOf(err) != connect.CodeUnimplemented {
			return err
		}
		const tooOld = "the gateway's release has no documents: upgrade it"
		if lacking++; lacking >= len(c.documents.Links()) {
			return halt{&Refusal{Cause: ferryv1.Cause_CAUSE_INVALID, Message: tooOld}}
		}
		return errors.New(tooOld)
	})
}

func askOfDocuments[Request, Response any](
	ctx context.Context, c *Client, floor uint64, req Request,
	method func(documentService, context.Context, Request) (Response, error),
) (res Response, err error) {
	err = c.withDocuments(ctx, floor, func(ctx context.Context, _ *attempt, s documentService) (err error) {
		res, err = method(s, ctx, req)
		return err
	})
	return res, err
}

// uploadBytes is the size of one request of an upload.
const uploadBytes = 256 << 10

// Upload returns once the document is durable in the member's store. It resumes at another gateway if one fails. Name
// the attachment in a call, a vote or a completion within a day, or it is erased.
//
// Each upload gives a new ID, even for the same content. So an app that may resend a call after its own crash stores
// the attachment with that call's key, before it sends.
func (c *Client) Upload(ctx context.Context, d Document) (*Attachment, error) {
	size, err := d.Content.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	first := &ferryv1.UploadRequest{
		Service: d.Service, Name: d.Name, MediaType: d.MediaType, Upload: rand.Text(), Size: uint64(size),
		Sha256: d.SHA256,
	}
	var stored *ferryv1.Document
	begun := false
	err = c.withDocuments(ctx, 0, func(ctx context.Context, a *attempt, s documentService) (err error) {
		if begun {
			res, err := s.Resume(ctx, &ferryv1.ResumeRequest{
				Service: d.Service, Name: d.Name, MediaType: d.MediaType, Upload: first.Upload,
			})
			if err != nil {
				return err
			}
			first.Offset = res.Offset
		}
		begun = true
		a.answered() // A slow link may rightly take long, and a gateway that hangs is left all the same.
		stored, err = sendDocument(ctx, a, s, first, &d)
		return err
	})
	if err != nil {
		return nil, err
	}
	c.documents.enrolled.Store(d.Service, true)
	return &Attachment{Id: stored.GetId(), Size: stored.GetSize()}, nil
}

func sendDocument(
	ctx context.Context, a *attempt, s documentService, first *ferryv1.UploadRequest, d *Document,
) (*ferryv1.Document, error) {
	sent, err := d.Content.Seek(int64(first.Offset), io.SeekStart)
	if err != nil {
		return nil, halt{err}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := s.Upload(ctx)
	if err != nil {
		return nil, err
	}
	buffer := make([]byte, min(uploadBytes, first.Size))
	// The answer has the reason for a send that fails.
	for req := first; stream.Send(req) == nil; {
		if a.Busy(); d.Progress != nil {
			d.Progress(sent)
		}
		if uint64(sent) == first.Size {
			break
		}
		n, err := io.ReadFull(d.Content, buffer[:min(uint64(len(buffer)), first.Size-uint64(sent))])
		if err != nil {
			return nil, halt{fmt.Errorf("read the document: %w", err)}
		}
		req, sent = &ferryv1.UploadRequest{Data: buffer[:n]}, sent+int64(n)
	}
	res, err := stream.CloseAndReceive()
	return res.GetDocument(), err
}

// Describe returns the name, the media type and the size of one of a service's documents. Like Download, it waits for
// a result's document that is on its way. An erased one gives a *Refusal with the cause ERASED.
func (c *Client) Describe(ctx context.Context, service, id string) (*ferryv1.Document, error) {
	res, err := askOfDocuments(ctx, c, c.documents.erasedAt.Load(), &ferryv1.DescribeRequest{Service: service, Id: id},
		documentService.Describe)
	return res.GetDocument(), err
}

// Download writes one of a service's documents, which the gateway checks against its ID as it goes. It resumes at
// another gateway if one fails. After an error, what was written is only the document's beginning.
func (c *Client) Download(ctx context.Context, service, id string, to io.Writer) (*ferryv1.Document, error) {
	req := &ferryv1.DownloadRequest{Service: service, Id: id}
	var described *ferryv1.Document
	erasedAt := c.documents.erasedAt.Load()
	err := c.withDocuments(ctx, erasedAt, func(ctx context.Context, a *attempt, s documentService) error {
		stream, err := s.Download(ctx, req)
		if err != nil {
			return err
		}
		defer stream.Close()
		for described == nil || req.Offset < described.Size {
			res, err := stream.Receive()
			if err != nil {
				return err
			}
			a.answered()
			if a.Busy(); res.Document != nil {
				described = res.Document
			}
			if _, err := to.Write(res.Data); err != nil {
				return halt{err}
			}
			req.Offset += uint64(len(res.Data))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return described, nil
}

// Erase destroys a service's copy of a document for good. It is refused with the cause IN_USE while a call that has the
// document is open. It is safe to repeat. After an attempt that went unanswered, any error matches ErrUnknown, even a
// refusal: that attempt may still succeed.
func (c *Client) Erase(ctx context.Context, service, id string) (*ferryv1.Erasure, error) {
	var attempts doubt
	res, err := askOfDocuments(ctx, c, 0, &ferryv1.EraseRequest{Service: service, Id: id},
		func(s documentService, ctx context.Context, req *ferryv1.EraseRequest) (*ferryv1.EraseResponse, error) {
			res, err := s.Erase(ctx, req)
			return res, attempts.note(err)
		})
	c.hearOfErasure(res.GetErasure())
	return res.GetErasure(), attempts.qualify(err)
}

// hearOfErasure keeps later reads from a gateway that has yet to learn of it.
func (c *Client) hearOfErasure(e *ferryv1.Erasure) {
	c.hear(e.GetHeight())
	for at := &c.documents.erasedAt; ; {
		if last := at.Load(); last >= e.GetHeight() || at.CompareAndSwap(last, e.GetHeight()) {
			return
		}
	}
}

// ListErasures yields a service's, oldest first. It ends after any error.
func (c *Client) ListErasures(ctx context.Context, service string) iter.Seq2[*ferryv1.Erasure, error] {
	return paged(func(from uint64) ([]*ferryv1.Erasure, uint64, error) {
		req := &ferryv1.ListErasuresRequest{Service: service, From: from}
		page, err := askOfDocuments(ctx, c, c.heard.Load(), req, documentService.ListErasures)
		for _, e := range page.GetErasures() {
			c.hearOfErasure(e)
		}
		return page.GetErasures(), page.GetNext(), err
	})
}

// ErrUnsalted comes with a proof that is sound, but cannot prove the content of a document that is on its way or
// damaged. Get another before erasing that document.
var ErrUnsalted = errors.New("the proof lacks the salt of a document that is on its way or damaged")

// checkAttaching fails unless the service is known to have had a document. A gateway of an earlier release drops a
// request's attachments, and only for such a service does the ledger refuse what that gateway sends.
func (c *Client) checkAttaching(ctx context.Context, service string, lists ...[]*Attachment) error {
	for _, attachments := range lists {
		if _, known := c.documents.enrolled.Load(service); known || len(attachments) == 0 {
			continue
		}
		_, err := c.Describe(ctx, service, attachments[0].GetId())
		if err != nil && !hasCause(err, ferryv1.Cause_CAUSE_ERASED) &&
			!hasCause(err, ferryv1.Cause_CAUSE_HISTORY_LOST) {
			return err
		}
		c.documents.enrolled.Store(service, true)
	}
	return nil
}

// attachmentsOf returns a call's one list, or that of each of its legs.
func attachmentsOf(call *ferryv1.Call) [][]*Attachment {
	if len(call.Legs) == 0 {
		return [][]*Attachment{call.Attachments}
	}
	lists := make([][]*Attachment, len(call.Legs))
	for i, leg := range call.Legs {
		lists[i] = leg.Attachments
	}
	return lists
}

// setAttachments gives an operation those of a call. It leaves out any that a gateway would refuse.
func setAttachments(op *txn.Op, call *ferryv1.Call) {
	var lists []document.Refs
	for _, attachments := range attachmentsOf(call) {
		refs, _ := document.ParseRefs(attachments, (*Attachment).GetId)
		lists = append(lists, refs)
	}
	op.Attachments = document.ListsOf(lists...)
}

// idsOf copies attachments for a request. An ID that is not UTF-8 would break the stream that other calls share.
func idsOf(attachments []*Attachment) (copies []*Attachment) {
	for _, attachment := range attachments {
		copies = append(copies, &Attachment{Id: fmt.Sprintf("%.80s", string([]rune(attachment.GetId())))})
	}
	return copies
}

// attachmentBytes bounds what one of those takes of a request.
const attachmentBytes = 100
