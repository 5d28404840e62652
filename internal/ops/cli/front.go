package cli

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/ops/telemetry"
	"tidewater.example/ferry/internal/transport/fronting"
)

// mostPlaces is more than any limit of open files has room for.
const mostPlaces = 1000

func (a *app) frontCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "front [HOST]:PORT=KEY...",
		Short: "Take connections for nodes that only dial out",
		Long: `Listen at each port, and pass whoever dials it to the node with that public key, which dials in too.

A front has no key and no network file, and cannot read or change what passes. See docs/operate/firewalls.md.`,
		Example: "  ferry front :7000=3e6e55… :7001=b89892…",
		GroupID: GroupRun,
		Args:    Arguments(1, mostPlaces),
	}
	metrics := cmd.Flags().String("metrics", "127.0.0.1:0", "serve /metrics, /healthz and /readyz on this `host:port`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		places, err := parsePlaces(args)
		if err != nil {
			return usageError{err}
		}
		var logger *slog.Logger
		log := &telemetry.Log{Out: os.Stderr, Dropped: func(lines int) {
			logger.Warn("log lines were dropped, since nobody read them", "lines", lines)
		}}
		if logger, err = a.logger(log, "info"); err != nil {
			return err
		}
		defer log.Flush(time.Second)
		server, err := telemetry.Start(*metrics)
		if err != nil {
			return hint.Next(err, "give --metrics a free address")
		}
		defer server.Close()
		front, err := fronting.Open(cmd.Context(), places, logger)
		if err != nil {
			return hint.Next(err, "give it free ports of this machine, and enough open files for them")
		}
		for i, place := range places {
			server.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
				Name: "ferry_front_attached", Help: "1 while the place's node is attached.",
				ConstLabels: prometheus.Labels{"place": place.Listen},
			}, func() float64 {
				if front.Attached(i) {
					return 1
				}
				return 0
			}))
		}
		server.SetReady(true)
		logger.Info("ready", "places", len(places), "metrics", server.Address())
		launch.ReportReady(server.Address())
		front.Serve(cmd.Context())
		return nil
	}
	return cmd
}

func parsePlaces(args []string) ([]fronting.Place, error) {
	places := make([]fronting.Place, len(args))
	for i, arg := range args {
		address, key, _ := strings.Cut(strings.TrimSpace(arg), "=")
		_, port, err := net.SplitHostPort(address)
		if err != nil || netfile.CheckAddress("host:"+port) != nil {
			return nil, fmt.Errorf("%.120q is not a place: want [HOST]:PORT=KEY", arg)
		}
		if err := places[i].Key.UnmarshalText([]byte(key)); err != nil || places[i].Key.IsZero() {
			return nil, fmt.Errorf("%s needs its node's key after a =, as the 64 digits that `ferry validate` shows",
				address)
		}
		places[i].Listen = address
	}
	return places, nil
}

// printPlaces says what the fronts of a member's nodes must be given.
func printPlaces(w io.Writer, network *netfile.Network) {
	for _, p := range network.Processes() {
		if host, port, _ := net.SplitHostPort(p.Inner.Front); port != "" {
			fmt.Fprintf(w, "For %s, have %s run:\tferry front :%s=%s\n", p.Name, host, port, p.Key)
		}
	}
}
