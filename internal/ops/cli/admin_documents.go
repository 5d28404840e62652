package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) documentQuotaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "document-quota LEDGER PEER SIZE",
		Short: "Set how much of a peer's documents a member keeps",
		Long: "Set how much of a peer's documents a member keeps. The PEER * stands for each that has no quota " +
			"of its " +
			"own. Past it, that peer's calls with attachments fail until some are erased.",
		Example: "  ferry admin document-quota customs port 2TiB",
		Args:    Arguments(3, 3),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		size, err := humanize.ParseBytes(args[2])
		if err != nil {
			return usageError{fmt.Errorf("%.40q is not a size, such as 500GiB", args[2])}
		}
		return s.setForDocuments(ctx, args[0], "set the document quota of "+args[1],
			registry.Change{SetDocumentQuota: &registry.DocumentQuota{Peer: args[1], Bytes: size}})
	})
}

func (s *session) setForDocuments(ctx context.Context, ledger, what string, change registry.Change) error {
	return s.on(ledger, what, func(client *admin.Admin) (uint64, error) {
		return client.Apply(ctx, func(r *registry.Registry) (registry.Change, error) {
			if r.InForce().Rules < document.Rules {
				return change, fmt.Errorf("documents need rules %d: run `ferry admin upgrade %s`", document.Rules,
					ledger)
			}
			return change, nil
		})
	})
}

const forever = "forever"

// A year has 366 days, so that no document goes before a period in calendar years has ended.
var periodUnits = map[byte]time.Duration{'d': 24 * time.Hour, 'y': 366 * 24 * time.Hour}

func (s *session) keepDocuments(ctx context.Context, address, period string) error {
	l, service, err := findService(s.network, address)
	if err != nil {
		return err
	}
	keep, _ := time.ParseDuration(period)
	if count, is := strings.CutSuffix(period, "m"); is && keep > 0 && !strings.Contains(count, "h") {
		return usageError{fmt.Errorf("%.40q is not a period, since it could mean minutes or months: give days, as in "+
			"30d, or seconds, as in 60s", period)}
	}
	if last := len(period) - 1; last > 0 && periodUnits[period[last]] > 0 {
		count, _ := strconv.ParseUint(period[:last], 10, 64)
		unit := periodUnits[period[last]]
		keep = time.Duration(min(count, uint64(registry.LongestKeep/unit)+1)) * unit
	}
	if period != forever && (keep < time.Second || keep > registry.LongestKeep) {
		return usageError{fmt.Errorf("%.40q is not a period: want one from 1s to 99y, such as 90d, or %s", period,
			forever)}
	}
	return s.setForDocuments(ctx, l.Name, fmt.Sprintf("keep the documents of %s: %s", service, periodText(keep)),
		registry.Change{SetDocumentPeriod: &registry.DocumentPeriod{Service: service, KeepMs: keep.Milliseconds()}})
}

func writeDocumentSettings(w io.Writer, r *registry.Registry) {
	for _, peer := range slices.Sorted(maps.Keys(r.DocumentQuotas)) {
		fmt.Fprintf(w, "document quota\t%s for %s\n", humanize.IBytes(r.DocumentQuotas[peer]), peer)
	}
	for _, service := range slices.Sorted(maps.Keys(r.KeepDocumentsMs)) {
		keep := time.Duration(r.KeepDocumentsMs[service]) * time.Millisecond
		fmt.Fprintf(w, "documents kept\t%s by %s\n", periodText(keep), service)
	}
}

func periodText(keep time.Duration) string {
	switch day := periodUnits['d']; {
	case keep == 0:
		return forever
	case keep%day == 0:
		return fmt.Sprintf("%dd", keep/day)
	}
	return keep.String()
}
