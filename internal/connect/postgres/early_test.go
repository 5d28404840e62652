package postgres_test

import "testing"

// disown leaves south with a reservation for a call that north has forgotten.
func disown(t *testing.T) *bank {
	b := south(t)
	b.exec("CREATE TABLE releases (amount text, reason text)")
	b.prefix("release", "INSERT INTO releases VALUES (call.payload ->> 'amount', call.reason);")
	b.connect()
	b.send(payment(0, "bob", 1))("executed")
	b.Disown("north", "south", func() {
		b.send(payment(0, "ann", -700))
		b.becomes(accounts, "ann 1000 700, bob 1001 0")
	})
	return b
}

func TestTheReservationOfAnEarlyOfferIsReleasedIfItsCallNeverArrivesW7(t *testing.T) {
	b := disown(t)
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
	b := disown(t)
	b.exec("UPDATE ferry.incoming SET early_at = now() + interval '1 hour'")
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
			'{"account": "bob", "amount": -7}', NULL, false, NULL, NULL, 1, 0, NULL, false, NULL)::ferry.inbox])`)
	b.becomes(accounts, "ann 1000 0, bob 994 0")
}
