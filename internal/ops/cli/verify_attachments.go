package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/proof"
)

// provenDocument is one that a proof names.
type provenDocument struct {
	inspect.Attachment
	// Of is "call", "result", or "leg to" and a service.
	Of string `json:"of"`
	// File is the --attachment that has its content.
	File string `json:"file,omitempty"`
}

// provenDocuments lists the documents of a proof that has been verified, and checks each --attachment against them.
// owners has the name of each list.
func provenDocuments(
	cmd *cobra.Command, verified *proof.Proof, owners []string, lists ...document.Refs,
) (documents []provenDocument, _ error) {
	for i, refs := range lists {
		for _, attachment := range inspect.AttachmentsOf(refs.Status()...) {
			documents = append(documents, provenDocument{Attachment: attachment, Of: owners[i]})
		}
	}
	paths, _ := cmd.Flags().GetStringArray("attachment")
	if len(paths) == 0 && cmd.Flags().Changed("attachment") {
		paths = []string{""} // A script's unset variable must not pass for a check that was made.
	}
	for _, path := range paths {
		found, err := findAttachment(verified, slices.Concat(lists...), path)
		if err != nil {
			return nil, err
		}
		for i := range documents {
			if id, _ := document.ParseID(documents[i].ID); found.Has(id) {
				documents[i].File = path
			}
		}
	}
	return documents, nil
}

func findAttachment(verified *proof.Proof, refs document.Refs, path string) (document.Refs, error) {
	file, size, err := openDocument(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	switch found, unsalted, err := verified.Find(refs, io.NewSectionReader(file, 0, size)); {
	case err != nil || len(found) > 0:
		return found, err
	case unsalted > 0:
		return nil, hint.Next(fmt.Errorf("NOT proven: %q cannot be checked, since the proof lacks a document's salt",
			path),
			"use a proof that was made while its member had the document, or the other member's proof")
	}
	return nil, hint.Next(fmt.Errorf("NOT proven: %q is none of the call's %d documents", path, len(refs)),
		"compare the file with what was attached")
}

func writeProvenDocuments(w io.Writer, documents []provenDocument) {
	for _, d := range documents {
		check := "not checked; give --attachment"
		if d.File != "" {
			check = fmt.Sprintf("matches %q", d.File)
		}
		fmt.Fprintf(w, "document\t%s, %d bytes, of the %s: %s\n", d.ID, d.Size, d.Of, check)
	}
}

// outcomeDocuments is provenDocuments for a source's proof.
func outcomeDocuments(cmd *cobra.Command, verified *proof.Proof, proven *proof.Proven) ([]provenDocument, error) {
	if proven.Deal == nil {
		return provenDocuments(cmd, verified, []string{"call", "result"}, proven.Attachments.At(0),
			proven.ResultAttachments)
	}
	var owners []string
	var lists []document.Refs
	for i, leg := range proven.Deal.Legs {
		owners, lists = append(owners, "leg to "+leg.To.String()), append(lists, proven.Attachments.At(i))
	}
	return provenDocuments(cmd, verified, owners, lists...)
}
