package launch

import (
	"slices"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
)

func TestOneOfManyNodesMayUseASmallMachinesCores(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	for cores, want := range map[int]string{2: "GOMAXPROCS=2", 8: "GOMAXPROCS=8", 32: "GOMAXPROCS=8"} {
		if env := runtimeEnv(netfile.RoleLedger, 17, cores); !slices.Contains(env, want) {
			t.Errorf("on %d cores it has %q", cores, env)
		}
	}
}
