package broker_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
)

func TestOneByteOfOneRunShowsInItsServicesEffectsAlone(t *testing.T) {
	sizes := []int{1, 3000, 3000, 10, 9000, 10, 10, 9000, 10}
	serviceOf := func(run int) string { return []string{"app", "other"}[run/4%2] }
	effectsWith := func(changed int) broker.Effects {
		run := 0
		writer := contract.Contract{Send: func(ctx contract.Context, _ contract.Call) error {
			value := make([]byte, sizes[run])
			if run++; run-1 == changed {
				value[len(value)-1] = 1
			}
			ctx.Set("value", value)
			return nil
		}}
		services := map[string]contract.Contract{"app": writer, "other": writer}
		ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: services},
			brokertest.Spec{Name: "b", Services: services})
		f := &fixture{T: t, a: ledgers[0], b: ledgers[1]}
		ops := f.calls(0, slices.Repeat([]string{"x"}, len(sizes))...)
		for i := range ops {
			ops[i].Service = serviceOf(i)
		}
		f.a.Env.Effects = broker.Effects{}
		f.a.Do(ops...)
		return f.a.Env.Effects
	}
	usual := effectsWith(-1)
	for changed := range sizes {
		got := effectsWith(changed)
		for _, service := range []string{"app", "other"} {
			if differs := got[service] != usual[service]; differs != (service == serviceOf(changed)) {
				t.Errorf("with run %d changed, the effects of %s differ: %v", changed, service, differs)
			}
		}
	}
}
