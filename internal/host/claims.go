package host

import (
	"tidewater.example/ferry/api/ferry/carriage/v1/carriagev1connect"
	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/carriage"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
)

// Each charge is about the request and its answer, both as they are built and as they are encoded.
var (
	// A relay needs one stream and four reads, and may be doubled.
	relayClaims = map[string]rpcserver.Claim{
		ledgerv1connect.LedgerServiceCarryProcedure:     {RequestBytes: 2 * limit.DeliveryBytes, Bytes: 16 << 20},
		ledgerv1connect.LedgerServiceReadRouteProcedure: {RequestBytes: 1 << 20, Bytes: 2 * readBytes},
		ledgerv1connect.LedgerServiceReadTailsProcedure: {RequestBytes: 128 << 10, Bytes: 2 * readBytes},
		ledgerv1connect.LedgerServiceRotationsProcedure: {RequestBytes: 2 * limit.RootBytes, Bytes: 2 * readBytes},
		// The switchboard lets it have only a few of these.
		carriagev1connect.CarriageServiceFetchProcedure:  {RequestBytes: smallRequestBytes, Bytes: 2 << 20},
		carriagev1connect.CarriageServiceSupplyProcedure: {RequestBytes: carriage.MessageBytes, Bytes: 2 << 20},
	}
	siblingClaims = map[string]rpcserver.Claim{
		sightingv1connect.SightingServiceLendProcedure:      {RequestBytes: smallRequestBytes, Bytes: 4 << 20},
		catchupv1connect.CatchUpServiceReadChangesProcedure: {RequestBytes: smallRequestBytes, Bytes: 16 << 20},
		catchupv1connect.CatchUpServiceReadHistoryProcedure: {RequestBytes: smallRequestBytes, Bytes: 16 << 20},
		// Its request has a key of the state, which a handler may have made long.
		catchupv1connect.CatchUpServiceReadStateProcedure: {RequestBytes: 2 * limit.HandlerBytes, Bytes: 16 << 20},
	}
	// Other members' processes have no role, and bring records and proofs.
	openClaims = map[string]rpcserver.Claim{
		memberv1connect.MemberServiceExchangeProcedure:    {RequestBytes: limit.ExchangeBytes, Bytes: 2 << 20},
		sightingv1connect.SightingServiceKeepProcedure:    {RequestBytes: 2 << 20, Bytes: 2 << 20},
		sightingv1connect.SightingServiceDismissProcedure: {RequestBytes: limit.AttestationBytes, Bytes: 256 << 10},
	}
	smallClaim = rpcserver.Claim{RequestBytes: smallRequestBytes, Bytes: 256 << 10}
)

const smallRequestBytes = 16 << 10

// Claim is for rpcserver.ServerConfig. Only the ledger's gateways and named keys are trusted with its memory.
func (h *Host) Claim(caller identity.PublicKey, procedure string) rpcserver.Claim {
	var role Role
	var owner string
	if latest := h.chain.latest.Load(); latest != nil && !caller.IsZero() {
		role, owner = latest.roles.byKey[registry.Key(caller)], latest.roles.owner(registry.Key(caller))
	}
	if role&(Member|Reader) != 0 {
		return rpcserver.Claim{Known: true}
	}
	sibling := h.isSibling(caller)
	claim, listed := openClaims[procedure]
	if !listed && role == Relay {
		claim, listed = relayClaims[procedure]
	}
	if !listed && sibling {
		claim, listed = siblingClaims[procedure]
	}
	if !listed {
		claim = smallClaim
	}
	if procedure == sightingv1connect.SightingServiceAttestationsProcedure {
		claim.RequestBytes += limit.RecordBytes
		claim.Bytes = max(claim.Bytes, 2*h.sightings.AnswerBytes())
	}
	claim.Known = role == Relay || sibling
	if !sibling { // Any member's record can list a node's key as a relay's.
		claim.Owner = owner
	}
	return claim
}
