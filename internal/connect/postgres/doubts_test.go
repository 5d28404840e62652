package postgres_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/client"
)

const drawn = " FROM ferry.calls WHERE ferry.is_drawn(key)"

// loseAPayment restores a bank whose trigger paid one service on the outcome of a, and will now pay another on that of
// b. The backup has none of those rows, and no connector runs. It returns the payment's key.
func (b *bank) loseAPayment(first, again string) (key string) {
	b.exec("CREATE TABLE last AS SELECT 'a' AS key, '" + first + "' AS payee")
	b.prefix("settle", "PERFORM bank.pay('ann', payee, '', 10) FROM last WHERE key = NEW.key;")
	b.connect()
	backup := b.server.Backup()
	b.exec(causes)
	b.becomes(unended+" AND destination = 'north/echo'", "0")
	b.becomes("SELECT index"+drawn, "1")
	key = b.show("SELECT key" + drawn)
	b.fallBack(backup)
	b.exec("UPDATE last SET key = 'b', payee = $1", again)
	return key
}

const causes = "INSERT INTO ferry.calls (key, destination, lane) VALUES ('a', 'north/echo', 1), ('b', 'north/echo', 2);"

// keepsBack waits until the repeat of a lost call is in doubt for some reason, and fails if it leaves.
func (b *bank) keepsBack(lost, reason string) {
	b.Helper()
	left := "SELECT count(index)" + drawn + " AND key <> '" + lost + "'"
	b.Until("the payment is made again, or waits", func() bool {
		return b.show(left) != "0" ||
			strings.Contains(b.show("SELECT message FROM ferry.problems WHERE kind = 'doubt'"), reason)
	})
	b.is(left, "0")
}

func TestARepeatOnAnotherPairIsInDoubt(t *testing.T) {
	// Nothing serves north/bank.
	for name, payees := range map[string][2]string{
		"ended": {"north/echo", "north/bank"}, "open": {"north/bank", "north/echo"},
	} {
		t.Run(name, func(t *testing.T) {
			b := south(t)
			key := b.loseAPayment(payees[0], payees[1])
			b.exec(causes)
			b.connect()
			b.keepsBack(key, "may repeat call "+key)
			_, err := b.Client("south").Cancel(b.Ctx, "bank", key)
			b.Must(err)
			b.becomes("DELETE FROM ferry.strays WHERE ferry.is_drawn(key) RETURNING key", key)
			b.becomes("SELECT index"+drawn, "1")
		})
	}
}

func TestLostRowsMayBeEnteredAllAtOnceAndInAnyLane(t *testing.T) {
	for _, lane := range []string{"0", "7"} {
		t.Run(lane, func(t *testing.T) {
			b := south(t)
			key := b.loseAPayment("north/echo", "north/echo")
			b.connect()
			b.becomes("SELECT count(*) FROM ferry.strays", "3")
			b.exec(causes + `UPDATE bank.accounts SET held = 10 WHERE name = 'ann';
				INSERT INTO ferry.calls (key, destination, lane, payload) VALUES
				('` + key + `', 'north/echo', ` + lane + `, '{"from": "ann", "account": "", "amount": 10}')`)
			b.keepsBack(key, "may repeat call "+key)

			b.exec("UPDATE ferry.calls SET cancel = true WHERE ferry.is_drawn(key) AND key <> $1", key)
			b.becomes(unended, "0")
			b.exec("DELETE FROM ferry.doubts; DELETE FROM ferry.strays; UPDATE last SET key = 'next';" + insert("next"))
			b.becomes("SELECT index"+drawn+" AND key <> '"+key+"' ORDER BY 1", "3, <nil>")
		})
	}
}

func TestARowWaitsUntilEveryServiceOfItsDatabaseHasBeenChecked(t *testing.T) {
	b := south(t)
	b.prefix("commit", "INSERT INTO ferry.calls (source, destination) VALUES ('south/bank', 'north/echo');")
	b.exec(`INSERT INTO ferry.services VALUES ('south/other');
		INSERT INTO ferry.copies (id, service, serves, surveying_since) VALUES ('stopped', 'south/other', '', 'epoch')`)
	b.connect()
	b.becomes("SELECT count(*) FROM ferry.services", "2")
	b.exec(draw("north/echo"))
	ends := b.send(payment(0, "bob", 20))
	b.keepsBack("", "the connector of south/other")
	b.is("SELECT cents, EXISTS (TABLE ferry.incoming) FROM bank.accounts WHERE name = 'bob'", "1000 false")
	b.exec("DELETE FROM ferry.services WHERE name = 'south/other'")
	ends("executed")
	b.becomes("SELECT outcome"+drawn, "executed, executed")
}

func TestAnAppsOwnKeysThatLookDrawnRaiseNoDoubt(t *testing.T) {
	b := south(t)
	b.connect()
	for _, digit := range []string{"a", "b"} {
		b.exec(insert(strings.Repeat(digit, 44)))
		b.becomes(unended, "0")
	}
	b.is("TABLE ferry.doubts", "")
}

func TestARowThatIsCancelledBeforeItLeavesRaisesNoDoubt(t *testing.T) {
	b := south(t)
	b.connect().Kill()
	b.exec(insert(strings.Repeat("a", 44)) + "UPDATE ferry.calls SET cancel = true")
	b.connect()
	b.becomes("SELECT outcome FROM ferry.calls", "not_saved")
	b.is("TABLE ferry.doubts", "")
}

// No fence bars a call with the app's key, so an earlier attempt may save it after its row was put behind a doubt.
func TestARowBehindADoubtGetsTheOutcomeOfACallThatIsSavedLate(t *testing.T) {
	b := south(t)
	b.connect()
	b.becomes(surveyed, "true")
	b.exec("INSERT INTO ferry.strays VALUES ('south/bank to north/bank lane 0', 1, $1, 'executed')", lostCall.Key)
	b.exec(insert("first") + draw("north/echo") + insert("late"))
	b.becomes("SELECT times > 2 FROM ferry.problems WHERE kind = 'doubt'", "true")
	_, err := b.Client("south").Send(b.Ctx, client.Call{From: "bank", To: "north/echo", Key: "late"})
	b.Must(err)
	b.becomes("SELECT outcome FROM ferry.calls WHERE key = 'late'", "executed")
	b.keepsBack(lostCall.Key, "may repeat call "+lostCall.Key)
}
