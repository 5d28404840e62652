package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/harness/liar"
	"tidewater.example/ferry/harness/report"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/cli"
)

// commandLine holds the flags that the bench commands share.
type commandLine struct {
	Options
	seed int64
}

// Command returns `ferry bench`. It relies on the root's --json and --dir. The engines are those that
// the binary adds to Ferry's own.
func Command(engines ...chain.Engine) *cobra.Command {
	c := commandLine{Options: Options{Engines: engines}}
	command := &cobra.Command{
		Use:   "bench FILE",
		Short: "Run a scenario on real processes, check every call, and report",
		Long: "Bench starts the network that a scenario file describes, sends its load through the " +
			"gateways, injects\n" +
			"its faults, drains, checks every call against the promises, and reports. It exits non-zero on a\n" +
			"violation or an unresolved call, and then keeps the logs. It leaves nothing else behind.",
		Example: "  ferry bench scenarios/smoke.toml\n  ferry bench scenarios/storm.toml --seed 5 --keep run5 --json",
		Args:    cli.Arguments(1, 1),
		RunE: c.withScenario(func(command *cobra.Command, s *scenario.Scenario) error {
			result, err := Run(command.Context(), s, c.Options)
			return errors.Join(err, show(command, result))
		}),
	}
	c.addFlags(command)
	command.AddCommand(c.prepareCommand(), c.joinCommand(), workerCommand(), testbed.BucketCommand(), liar.Command())
	return command
}

func (c *commandLine) prepareCommand() *cobra.Command {
	var hosts, forBuckets []string
	var leader string
	var basePort int
	command := &cobra.Command{
		Use:     "prepare FILE --hosts A,B,C",
		Short:   "Write a scenario's network for several machines into --dir",
		Example: "  ferry bench prepare scenarios/peak.toml --dir net --hosts 10.0.0.1,10.0.0.2,10.0.0.3",
		Args:    cli.Arguments(1, 1),
		RunE: c.withScenario(func(command *cobra.Command, s *scenario.Scenario) error {
			if err := Prepare(s, layoutOf(command), hosts, forBuckets, leader, basePort, c.Engines...); err != nil {
				return err
			}
			fmt.Fprintf(command.ErrOrStderr(),
				"copy %s to each host, keeping its file modes, and run `ferry bench join` on all of them\n",
				layoutOf(command).Dir)
			return nil
		}),
	}
	command.Flags().Int64Var(&c.seed, "seed", 0, "use this seed, not the file's")
	command.Flags().StringSliceVar(&hosts, "hosts", nil,
		"the names or addresses of the machines that run the network, each with @SITE if they are far apart")
	command.Flags().StringSliceVar(&forBuckets, "bucket-hosts", nil,
		"further machines, written like --hosts, that each serve only the bucket of the next ledger at its site")
	command.Flags().StringVar(&leader, "leader", "",
		"the `host` that gathers the record, checks and reports; it may be one apart (default the first of --hosts)")
	command.Flags().IntVar(&basePort, "base-port", 7000, "the first port used on each host")
	return command
}

func (c *commandLine) joinCommand() *cobra.Command {
	var host string
	var up bool
	command := &cobra.Command{
		Use:   "join FILE --host NAME",
		Short: "Run one machine's part of a scenario on the prepared network in --dir",
		Long: "Join is run on every prepared host within three minutes. Each drives the ledgers whose " +
			"gateway it has.\n" +
			"The leader gathers the records, checks them and prints the report.",
		Example: "  ferry up --dir net --host 10.0.0.2 &\n  ferry bench join scenarios/peak.toml --dir net " +
			"--host 10.0.0.2",
		Args: cli.Arguments(1, 1),
		RunE: c.withScenario(func(command *cobra.Command, s *scenario.Scenario) error {
			if err := takeSeed(s, layoutOf(command), command.Flags().Changed("seed")); err != nil {
				return err
			}
			result, err := Join(command.Context(), s, layoutOf(command), host, up, c.Options)
			return errors.Join(err, show(command, result))
		}),
	}
	c.addFlags(command)
	command.Flag("seed").Usage = "fail unless the network was prepared with this seed"
	command.Flags().StringVar(&host, "host", "", "this machine, as given to prepare")
	command.Flags().BoolVar(&up, "up", false, "start and stop this machine's processes, in place of ferry up")
	return command
}

func (c *commandLine) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Int64Var(&c.seed, "seed", 0, "use this seed, not the file's")
	flags.StringVar(&c.Keep, "keep", "", "keep the record, the report and the logs in this new `directory`")
	flags.StringSliceVar(&c.Profile, "profile", nil,
		"save CPU and heap profiles of the processes that match these `patterns`, such as 'port-0.*,relay-1?,load'")
	flags.StringVar(&c.ProfileDir,
		"profile-dir", "", "the `directory` for profiles (default profiles, under --keep if that is given)")
	flags.StringVar(&c.ProfileWindow,
		"profile-window", "", "the `name` of the window to profile (default the first, or else the whole load)")
	flags.DurationVar(&c.Tick, "tick", DefaultTick,
		"how often the load sends the calls that are due, when it does not hold them")
}

func (c *commandLine) withScenario(
	run func(*cobra.Command, *scenario.Scenario) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		if c.Tick < 100*time.Microsecond || c.Tick > time.Second {
			return command.FlagErrorFunc()(command, fmt.Errorf("--tick is %v: want 100µs to 1s", c.Tick))
		}
		s, err := scenario.Read(args[0])
		if err != nil {
			return err
		}
		if command.Flags().Changed("seed") {
			s.Seed = c.seed
		}
		c.Progress = command.ErrOrStderr()
		return run(command, s)
	}
}

func layoutOf(command *cobra.Command) netfile.Layout {
	return netfile.In(command.Flag("dir").Value.String())
}

func show(command *cobra.Command, result *report.Report) error {
	switch {
	case result == nil:
		return nil
	case cli.JSON(command):
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetEscapeHTML(false)
		return encoder.Encode(result)
	default:
		return result.WriteText(command.OutOrStdout())
	}
}
