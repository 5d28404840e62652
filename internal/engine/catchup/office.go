package catchup

import (
	"context"
	"slices"

	lightv1 "tidewater.example/ferry/api/ferry/light/v1"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
)

// office serves the LightService from the store, so that a node answers while its host has no state.
type office struct{ *Node }

// Office answers as of the last attested block, since no reader can check a later rotation.
func (o office) Office(_ context.Context, request *lightv1.OfficeRequest) (_ *lightv1.OfficeResponse, err error) {
	defer kv.Catch(&err)
	attested, settings := o.store.Attested(), registry.Registry{}
	state := o.store.Final()
	defer state.Release()
	if state.Height() > 0 {
		settings = *o.config.RegistryOf(state)
	}
	if settings.Root, err = o.rootInOffice(attested); err != nil {
		return nil, coded(err)
	}
	earlier, _ := slices.BinarySearch(settings.Rotations, attested+1)
	settings.Rotations = settings.Rotations[:earlier]
	answer := o.prover.Answer(request, attested, &settings, o.rotation)
	answer.Proofs = o.config.Proofs()
	return answer, nil
}
