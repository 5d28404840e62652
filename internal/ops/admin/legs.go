package admin

import (
	"context"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// OpenLegs lists the legs of deals that are pending at this ledger's services.
func (a *Admin) OpenLegs(ctx context.Context) (legs []*ferryv1.PendingCall, _ error) {
	current, err := a.Current(ctx)
	if err != nil {
		return nil, err
	}
	for _, service := range current.Services {
		for request := (&ledgerv1.PendingRequest{Service: service.Name}); ; {
			page, err := a.Pending(ctx, request)
			if err != nil {
				return nil, err
			}
			for _, call := range page.GetCalls() {
				if call.GetDeal() != nil {
					legs = append(legs, call)
				}
			}
			if request.From = page.GetNext(); request.From == 0 {
				break
			}
		}
	}
	return legs, nil
}
