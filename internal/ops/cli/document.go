package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
)

func (a *app) documentCommand() *cobra.Command {
	commands := []*cobra.Command{
		a.documentPutCommand(), a.documentGetCommand(), a.documentEraseCommand(), a.documentErasuresCommand(),
	}
	for _, cmd := range commands {
		cmd.GroupID = ""
	}
	cmd := group("document", "Store, read and erase the documents that go with calls", commands...)
	cmd.GroupID = GroupInspect
	return cmd
}

func (a *app) documentPutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "put SERVICE FILE", Short: "Upload a file, and print the ID by which a call can attach it",
		Example: "  ferry document put port/gate bill.pdf", Args: Arguments(2, 2),
	}
	return a.appCommand(cmd, func(_ context.Context, c *client.Client, args []string) error {
		attachment, err := upload(cmd, c, args[0], args[1])
		if err != nil {
			return err
		}
		return Print(cmd, inspect.AttachmentsOf(attachment)[0], func(w io.Writer) { fmt.Fprintln(w, attachment.Id) })
	})
}

func (a *app) documentGetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "get SERVICE ID FILE", Short: "Save one of a service's documents in a new file",
		Example: "  ferry document get customs/desk 5f1c… bill.pdf", Args: Arguments(3, 3),
	}
	return a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		described, err := c.Describe(ctx, args[0], args[1])
		if err != nil {
			return hint.Next(err, "check the service and the ID; `ferry document erasures%s %s` lists what is erased",
				a.pathFlags(), args[0])
		}
		file, err := os.OpenFile(args[2], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return hint.Next(err, "name a file that does not exist yet")
		}
		ctx, bar := newProgress(cmd, args[2], int64(described.Size))
		_, err = c.Download(ctx, args[0], args[1], io.MultiWriter(file, bar))
		bar.end()
		if err = cmp.Or(err, file.Sync(), file.Close()); err != nil {
			return hint.Next(errors.Join(err, os.Remove(args[2])), "put the cause right, and run this again")
		}
		return Print(cmd, map[string]any{
			"id": described.Id, "size": described.Size, "name": described.Name, "media_type": described.MediaType,
		}, func(w io.Writer) {
			fmt.Fprintf(w, "saved\t%d bytes\nname\t%q\ntype\t%q\n", described.Size, described.Name, described.MediaType)
		})
	})
}

// erasure is an entry of a ledger's log.
type erasure struct {
	ID     string    `json:"id"`
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
	By     string    `json:"by"`
}

func erasureOf(e *ferryv1.Erasure) erasure {
	return erasure{e.GetId(), e.GetHeight(), time.UnixMilli(e.GetTimeUnixMs()).UTC(), e.GetBy()}
}

func writeErasures(w io.Writer, erasures ...erasure) {
	fmt.Fprintln(w, "ERASED\tBLOCK\tTIME\tBY")
	for _, e := range erasures {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", e.ID, e.Height, e.Time.Format(timeToMillisecond), e.By)
	}
}

func (a *app) documentEraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "erase SERVICE ID", Short: "Destroy a service's copy of a document, for good",
		Long: "Destroy a service's copy of a document, for good. Other services and other members keep theirs, and " +
			"proofs still verify.",
		Args: Arguments(2, 2),
	}
	return a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		erased, err := c.Erase(ctx, args[0], args[1])
		if err != nil {
			return hint.Next(err, "it is safe to run this again")
		}
		return Print(cmd, erasureOf(erased), func(w io.Writer) { writeErasures(w, erasureOf(erased)) })
	})
}

func (a *app) documentErasuresCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "erasures SERVICE", Short: "List a service's erasures", Args: Arguments(1, 1)}
	return a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		erasures := []erasure{}
		for e, err := range c.ListErasures(ctx, args[0]) {
			if err != nil {
				return hint.Next(err, "check the service and the token")
			}
			erasures = append(erasures, erasureOf(e))
		}
		return Print(cmd, map[string]any{"erasures": erasures}, func(w io.Writer) { writeErasures(w, erasures...) })
	})
}
