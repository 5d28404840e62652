package cli

import (
	"errors"
	"testing"

	"github.com/spf13/cobra"
)

func TestAnAddedCommandsWrongArgumentsAreAMistake(t *testing.T) {
	added := &cobra.Command{Use: "check DIR", Args: cobra.ExactArgs(1), Run: func(*cobra.Command, []string) {}}
	root := (&app{Options: Options{Commands: []*cobra.Command{added}}}).root()
	root.SetArgs([]string{"check"})
	if err := root.Execute(); !errors.As(err, new(usageError)) {
		t.Errorf("it fails with %v, which does not exit with 2", err)
	}
}
