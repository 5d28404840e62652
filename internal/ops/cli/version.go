package cli

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/broker"
)

// release heads the changelog. deploy/package reads this line.
const release = "0.8.0"

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary, and those of its rules and contracts",
		Args:  Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			build := broker.BuildWith(a.Contracts)
			return Print(cmd, map[string]any{
				"release": release, "version": version(), "go": runtime.Version(), "platform": platform, "build": build,
			}, func(w io.Writer) {
				fmt.Fprintln(w, "ferry", release, version(), runtime.Version(), platform)
				fmt.Fprintln(w, build)
			})
		},
	}
}

// version is what Go has stamped into the binary, which names the commit.
func version() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return "(devel)"
	}
	// In a binary built with package node, the main module is the user's.
	for _, module := range info.Deps {
		if module.Path == "tidewater.example/ferry" {
			return fmt.Sprintf("%s in %s %s", cmp.Or(module.Replace, module).Version, info.Main.Path, info.Main.Version)
		}
	}
	return cmp.Or(info.Main.Version, "(devel)")
}
