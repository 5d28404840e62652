package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/limit"
)

// idPrefix marks an argument of --attach as a document that the service has already.
const idPrefix = "id:"

const attachHelp = "upload this `file` and attach it, or with id:ID, attach a document that the service has; " +
	"may be repeated"

// openDocument returns a file that a document can be.
func openDocument(path string) (_ *os.File, size int64, _ error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, 0, err
	case !info.Mode().IsRegular() || info.Size() == 0:
		return nil, 0, usageError{fmt.Errorf("%q is empty, or is not an ordinary file", path)}
	case info.Size() > limit.DocumentBytes:
		return nil, 0, hint.Next(fmt.Errorf("%q has %d bytes, which is over the limit of 1 GiB", path, info.Size()),
			"split it, and attach the parts")
	}
	file, err := os.Open(path)
	return file, info.Size(), err
}

// checkAttachments catches what can be seen to be wrong before anything is uploaded.
func checkAttachments(given []string) error {
	if len(given) > limit.Attachments {
		return usageError{fmt.Errorf("%d attachments is over the limit of %d", len(given), limit.Attachments)}
	}
	for _, path := range given {
		if id, is := strings.CutPrefix(path, idPrefix); is {
			if _, err := document.ParseID(id); err != nil {
				return usageError{err}
			}
			continue
		}
		file, _, err := openDocument(path)
		if err != nil {
			return err
		}
		_ = file.Close() // Nothing was written.
	}
	return nil
}

func upload(cmd *cobra.Command, c *client.Client, service, path string) (*client.Attachment, error) {
	file, size, err := openDocument(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	ctx, bar := newProgress(cmd, path, size)
	defer bar.end()
	attachment, err := c.Upload(ctx, client.Document{
		Service: service, Name: strings.ToValidUTF8(filepath.Base(path), "_"),
		MediaType: mime.TypeByExtension(filepath.Ext(path)), Content: file, Progress: bar.set,
	})
	if err != nil {
		return nil, hint.Next(fmt.Errorf("%q is not stored, and nothing was sent: %w", path, err),
			"put the cause right, and run this again")
	}
	return attachment, nil
}

// attach uploads files. Each upload gives a new ID, so a file takes that of an earlier attachment at its place if it
// has the same content. A call that is sent again under its key is then the same call.
func attach(
	cmd *cobra.Command, c *client.Client, service string, given []string, earlier []*client.Attachment,
) (attachments []*client.Attachment, _ error) {
	for i, path := range given {
		id, known := strings.CutPrefix(path, idPrefix)
		if !known && i < len(earlier) {
			var err error
			if known, err = hasContent(cmd, c, service, earlier[i], path); err != nil {
				return nil, err
			}
			id = earlier[i].Id
		}
		attachment := &client.Attachment{Id: id}
		if !known {
			var err error
			if attachment, err = upload(cmd, c, service, path); err != nil {
				return nil, err
			}
		}
		attachments = append(attachments, attachment)
	}
	return attachments, nil
}

func hasContent(cmd *cobra.Command, c *client.Client, service string, a *client.Attachment, path string) (bool, error) {
	ctx, cancel := afresh(cmd)
	defer cancel()
	described, err := c.Describe(ctx, service, a.Id)
	if err != nil {
		return false, hint.Next(fmt.Errorf("the key has a call, whose document cannot be compared: %w", err),
			"see how that call has ended with `ferry trace`")
	}
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	var salt document.Salt
	copy(salt[:], described.Salt)
	id, err := salt.Identify(file)
	return id.String() == a.Id, err
}

// afresh returns a context that lasts for another --wait, against which uploads do not count.
func afresh(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	wait, _ := cmd.Flags().GetDuration("wait")
	return context.WithTimeout(cmd.Context(), wait)
}

// attachToCall takes a call's one list of files, or one for each leg. compared says that the key had a saved call.
func attachToCall(
	cmd *cobra.Command, c *client.Client, call *client.Call, given [][]string,
) (compared bool, err error) {
	var earlier *ferryv1.CallStatus
	if call.Key != "" && len(slices.Concat(given...)) > 0 {
		ctx, cancel := afresh(cmd)
		defer cancel()
		if earlier, err = c.Lookup(ctx, call.From, call.Key); err != nil {
			return false, hint.Next(err, "run this again with the same key")
		}
	}
	for i, files := range given {
		if len(call.Legs) == 0 {
			call.Attachments, err = attach(cmd, c, call.From, files, earlier.GetAttachments())
		} else if legs := earlier.GetDeal().GetLegs(); i < len(legs) {
			call.Legs[i].Attachments, err = attach(cmd, c, call.From, files, legs[i].Attachments)
		} else {
			call.Legs[i].Attachments, err = attach(cmd, c, call.From, files, nil)
		}
		if err != nil {
			return false, err
		}
	}
	return earlier.GetIndex() > 0, nil
}

// uploadsOf returns the IDs that attach has made for a call. Only those come with a size.
func uploadsOf(call client.Call) (ids []string) {
	all := slices.Clone(call.Attachments)
	for _, leg := range call.Legs {
		all = append(all, leg.Attachments...)
	}
	for _, a := range all {
		if a.Size > 0 {
			ids = append(ids, a.Id)
		}
	}
	return ids
}

// attachAndSend saves a call with its files. An earlier attempt may be saved during an upload, with other IDs for the
// same files. So a conflict counts only once the files have been compared with the saved call's.
func attachAndSend(cmd *cobra.Command, c *client.Client, call client.Call, given [][]string) (client.Saved, error) {
	var uploads []string
	for again := false; ; again = true {
		compared, err := attachToCall(cmd, c, &call, given)
		if err != nil {
			return client.Saved{}, err
		}
		uploads = append(uploads, uploadsOf(call)...)
		ctx, cancel := afresh(cmd)
		saved, err := c.Send(ctx, call)
		if cancel(); err == nil {
			return saved, nil
		} else if len(uploads) == 0 {
			return saved, afterSend(err, call)
		}
		refusal, refused := errors.AsType[*client.Refusal](err)
		inDoubt := refused && refusal.Cause == ferryv1.Cause_CAUSE_CONFLICT && !compared
		if inDoubt && !again {
			continue
		}
		err = fmt.Errorf("%w; unless they are erased or a call names them, its uploads stay for a day: %s", err,
			strings.Join(uploads, ", "))
		if inDoubt {
			return saved, hint.Next(err, "that may be this very call, so run this again with the same key")
		}
		return saved, afterSend(err, call)
	}
}

// filesOfLegs sorts arguments of the form TO=FILE by leg.
func filesOfLegs(legs []client.Leg, given []string) ([][]string, error) {
	files := make([][]string, len(legs))
	placed := 0
	for i, leg := range legs {
		for _, argument := range given {
			if path, is := strings.CutPrefix(argument, leg.To+"="); is {
				files[i], placed = append(files[i], path), placed+1
			}
		}
		if err := checkAttachments(files[i]); err != nil {
			return nil, err
		}
	}
	if placed != len(given) {
		return nil, usageError{errors.New("write each --attach as TO=FILE, where TO is the service of one leg")}
	}
	return files, nil
}

func writeAttachments(w io.Writer, what string, attachments []inspect.Attachment) {
	for _, a := range attachments {
		fmt.Fprintf(w, "%s\t%s, %d bytes\n", what, a.ID, a.Size)
	}
}
