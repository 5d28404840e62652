package cli

import (
	"context"
	"errors"
)

func runSim(context.Context, *process) error { return errors.ErrUnsupported }
