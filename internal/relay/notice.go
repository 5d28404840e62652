package relay

import (
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/wire/hold"
	"tidewater.example/ferry/internal/wire/route"
)

// weight counts the write of a delivery as the bytes that take as long.
func weight(head *ledgerv1.Head) int { return 2<<10 + int(head.GetBytes()) }

// head passes the source's notice to the core, with the weight of its whole block. It needs the lock.
func (t *track) head(now time.Duration, notice *ledgerv1.Head, block int) {
	head := decide.Head{
		Segment: notice.GetSegment(), Size: int(notice.GetBytes()), Beside: block - weight(notice),
		Busy: time.Duration(notice.GetBusyMs()) * time.Millisecond,
	}
	copy(head.Link[:], notice.GetLink())
	if len(notice.GetDelivery()) > 0 {
		head.Delivery = notice.GetDelivery()
	}
	if head.Segment != t.told.head {
		t.told.head, t.busyAt = head.Segment, now
	}
	if head.Size >= hold.MaxBytes {
		t.told.bulkyUntil = now + bulkyFor
	}
	t.core.Head(now, head)
}

// cursor passes the destination's notice to the core.
func (t *track) cursor(notice *ledgerv1.Cursor) {
	cursor := decide.Cursor{
		Pending: notice.GetPending(), Blocked: blocked(notice),
		Carrier: t.carrier(notice.GetCarrier()), Offered: notice.GetOffered(), Answer: answerOf(notice.GetAdmission()),
	}
	copy(cursor.Link[:], notice.GetPendingLink())
	t.relay.metrics.answered(notice.GetAdmission())
	t.step(func(now time.Duration) {
		if encoded := notice.GetTrustRoot(); len(encoded) > 0 {
			// A root that does not decode verifies nothing, and that is reported.
			t.root, _ = route.DecodeTrustRoot(encoded)
		}
		if notice.GetAdmission() == ledgerv1.Admission_ADMISSION_INVALID {
			t.complain(now, "the destination calls a verified delivery invalid", notice.GetDetail())
		}
		if notice.GetUnassured() {
			t.assure(now)
		}
		t.told.cursor, t.told.blocked, t.told.watchedAt, t.told.assumed = cursor.Pending, cursor.Blocked, 0, false
		if cursor.Answer != decide.NoAnswer {
			t.told.offeredAt = 0
		}
		if cursor.Answer == decide.Accepted && t.adopting {
			t.adopting = false
			t.relay.metrics.neglected.Inc()
			t.relay.workers.Go(func() { t.relay.do(func() { t.relay.adopted(t.source.name) }) })
		}
		t.told.accepted++
		if cursor.Answer != decide.Accepted {
			t.told.accepted = 0
		}
		t.core.Cursor(now, cursor)
	})
}

func (t *track) carrier(name string) decide.Carrier {
	self := t.relay.config.Name
	switch {
	case name == "":
		return decide.Nobody
	case name == self:
		return decide.Self
	case t.relay.view.Load().roster.Above(t.source.name, name, self):
		return decide.Higher
	}
	return decide.Lower
}

func blocked(cursor *ledgerv1.Cursor) bool { return cursor.GetFrozen() || cursor.GetFull() }

func answerOf(admission ledgerv1.Admission) decide.Answer {
	switch admission {
	case ledgerv1.Admission_ADMISSION_UNSPECIFIED:
		return decide.NoAnswer
	case ledgerv1.Admission_ADMISSION_ACCEPTED:
		return decide.Accepted
	case ledgerv1.Admission_ADMISSION_DUPLICATE:
		return decide.Duplicate
	default:
		return decide.Refused
	}
}
