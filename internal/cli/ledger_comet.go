package cli

import (
	"context"
	"errors"
)

func runComet(context.Context, *process) error { return errors.ErrUnsupported }
