package postgres_test

import (
	"testing"
	"time"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
)

// disown leaves south with a reservation for a call that north has forgotten.
func disown(t *testing.T, timeout time.Duration) *bank {
	b := south(t)
	b.exec("CREATE TABLE releases (amount text, reason text)")
	b.prefix("release", "INSERT INTO releases VALUES (call.payload ->> 'amount', call.reason);")
	b.connect()
	b.send(payment(0, "bob", 1))("executed")
	b.Disown("north", "south", func() {
		call := payment(0, "ann", -700)
		call.Timeout = timeout
		b.send(call)
		b.becomes(accounts, "ann 1000 700, bob 1001 0")
	})
	return b
}

func TestTheReservationOfAnEarlyOfferIsReleasedIfItsCallNeverArrivesW7(t *testing.T) {
	b := disown(t, 10*time.Second)
	b.Process("south.copy0").Kill()
	b.start("copy1")
	b.becomes(accounts, "ann 1000 0, bob 1001 0")
	b.is("SELECT * FROM releases", "-700 void")
	ends := b.send(payment(0, "ann", -5))
	b.Start("relay-0")
	ends("executed")
	b.becomes(accounts, "ann 995 0, bob 1001 0")
}

func TestAnotherCallDoesNotInheritTheReservationOfAnEarlyOfferW7(t *testing.T) {
	b := disown(t, time.Hour)
	ends := b.send(payment(0, "ann", -5000))
	b.Start("relay-0")
	ends("rolled_back refused another call was offered with this index")
	b.becomes(accounts, "ann 1000 0, bob 1001 0")
	b.is("SELECT * FROM releases", "-700 refused")
}

func TestARestoredReservationOfAVoidOfferIsNotCommittedW7(t *testing.T) {
	b := south(t)
	b.connect()
	b.send(payment(0, "bob", 1))("executed")
	b.becomes(accounts, "ann 1000 0, bob 1001 0")
	const pair = "south/bank from north/bank lane 0"
	b.exec(`UPDATE bank.accounts SET held = 700 WHERE name = 'ann';
		INSERT INTO ferry.incoming VALUES ('` + pair + ` #2', 'north/bank', 'south/bank', 0, 2,
			'{"account": "ann", "amount": -700}', 'void', false, NULL, NULL, 'accept', NULL, NULL, false, NULL, now());
		SELECT ferry.enqueue(ARRAY[ROW('` + pair + `', 1, 2, NULL, 'executed', NULL, NULL,
			'{"account": "bob", "amount": -7}', NULL, false, NULL, NULL, 1, 0, NULL, false, NULL, NULL)::ferry.inbox])`)
	b.becomes(accounts, "ann 1000 0, bob 994 0")
}

// The delivery is lost once it has been offered early, and its relay is away for longer than the connector's patience.
func TestReserveRunsOnceForAnEarlyOfferWhoseCallIsOnlyLateW7(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE runs (step text, lane integer)")
	b.prefix("reserve", "INSERT INTO runs VALUES ('reserve', call.lane);")
	b.prefix("release", "INSERT INTO runs VALUES ('release', call.lane);")
	b.connect()
	b.send(payment(0, "bob", 1))("executed")
	var late, expired func(string)
	b.LoseDelivery("south", func() {
		brief := payment(2, "bob", -9)
		brief.Timeout = 10 * time.Second
		late, expired = b.send(payment(1, "ann", -700)), b.send(brief)
		b.becomes(accounts, "ann 1000 700, bob 1001 9")
	})
	b.becomes("SELECT count(*) > 0 FROM runs WHERE step = 'release' AND lane = 2", "true")
	b.Start("relay-0")
	late("executed")
	expired("rolled_back expired")
	b.becomes(accounts, "ann 300 0, bob 1001 0")
	b.is("SELECT * FROM runs WHERE lane > 0 ORDER BY lane, step", "reserve 1, release 2, reserve 2")
}

// loseEarlyOffer has ann's money reserved for a call with ten minutes, whose delivery is then lost.
func loseEarlyOffer(t *testing.T) (b *bank, ends func(string)) {
	b = south(t)
	b.exec("CREATE TABLE runs (n serial, step text)")
	b.connect()
	b.send(payment(0, "bob", 1))("executed")
	b.becomes(accounts, "ann 1000 0, bob 1001 0")
	b.prefix("reserve", "INSERT INTO runs (step) VALUES ('reserve');")
	b.prefix("release", "INSERT INTO runs (step) VALUES ('release');")
	b.LoseDelivery("south", func() {
		ends = b.send(payment(1, "ann", -700))
		b.becomes(accounts, "ann 1000 700, bob 1001 0")
	})
	return b, ends
}

const runs = "SELECT step FROM runs ORDER BY n"

// The row of another call shows when the connector has looked.
func TestALedgersClockAloneReleasesNoEarlyOfferW7(t *testing.T) {
	b, _ := loseEarlyOffer(t)
	_, err := b.Control("south").SkewClock(b.Ctx, &simv1.SkewClockRequest{OffsetMs: time.Hour.Milliseconds()})
	b.Must(err)
	b.closeFences(9)
	b.exec(`UPDATE ferry.incoming SET early_at = now() - interval '1 minute';
		INSERT INTO ferry.incoming (id, source, destination, lane, index, bytes, long, deadline, vote, pending,
			early_at)
		VALUES ('south/bank from north/bank lane 2 #1', 'north/bank', 'south/bank', 2, 1, '', false,
			now() - interval '1 minute', 'refuse', false, now() - interval '11 seconds')`)
	b.becomes("SELECT count(*) FROM ferry.incoming WHERE lane = 2", "0")
	b.is(runs, "reserve")
}

// The test gives the call up as a connector does whose two clocks are ahead.
func TestReserveRunsOnceForAnEarlyOfferThatWasGivenUpTooSoonW7(t *testing.T) {
	b, ends := loseEarlyOffer(t)
	b.Must(b.Client("south").Disband(b.Ctx, "bank"))
	b.exec(`SELECT set_config('ferry.serves', 'bank', true), set_config('ferry.settings', '{}', true);
		SELECT ferry.void_early(c.id, split_part(i.id, ' #', 1), index, early_at, false)
		FROM ferry.incoming i, ferry.copies c`)
	b.Start("relay-0")
	ends("rolled_back refused the call was given up")
	b.is(runs, "reserve, release")
}
