package postgres_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/openbug"
)

const (
	surveyed = "SELECT bool_and(surveying_since IS NULL) FROM ferry.copies"
	// ageSurveys spares a test the time for which a survey is no problem.
	ageSurveys = "UPDATE ferry.copies SET surveying_since = 'epoch' WHERE surveying_since IS NOT NULL;"
)

// lostCall stands for one that a lost primary's connector sent. Nothing serves north/bank, so it stays open.
var lostCall = client.Call{From: "south/bank", To: "north/bank", Key: strings.Repeat("c", 44)}

// draw enters a call as a trigger does for one of the connector's events.
func draw(to string) string {
	return "SET LOCAL ferry.event = '" + to + "'; SET LOCAL ferry.keys = 0;" +
		"INSERT INTO ferry.calls (source, destination) VALUES ('south/bank', '" + to + "');"
}

func (b *bank) halt(ledger string, halted bool) {
	_, err := b.Control(ledger).Halt(b.Ctx, &simv1.HaltRequest{Halted: halted})
	b.Must(err)
}

// leaves waits until the only drawn key for north/echo has made its call, or is in doubt.
func (b *bank) leaves() bool {
	left := "SELECT count(index)" + drawn + " AND destination = 'north/echo'"
	doubted := "SELECT count(*) FROM ferry.problems WHERE kind = 'doubt' AND pair ~ 'north/echo'"
	b.Until("the row leaves, or is in doubt", func() bool {
		return b.show(left) == "1" || b.show(doubted) == "1"
	})
	return b.show(left) == "1"
}

func TestACallThatIsNotYetFinalWhenACopyConnectsRaisesADoubt(t *testing.T) {
	b := south(t)
	b.halt("south", true)
	_, err := b.Client("south").NewSender().Send(b.Ctx, lostCall)
	b.Must(err)
	b.connect()
	b.exec(draw("north/echo"))
	b.exec(ageSurveys)
	b.becomes("SELECT count(*) FROM ferry.problems", "1")
	b.halt("south", false)
	b.keepsBack(lostCall.Key, "may repeat call "+lostCall.Key)
}

// strandAnotherService gives the database a second service, whose connector loses its session while its ledger halts.
func (b *bank) strandAnotherService() {
	b.connect()
	_, err := b.Group.Start(launch.Spec{
		Name: "north.copy", Log: filepath.Join(b.Layout.Dir, "north.copy.log"),
		Args: []string{"connect", "postgres", "north/bank", "--dir", b.Layout.Dir, "--database", b.server.Database()},
	})
	b.Must(err)
	const surveying = "SELECT surveying_since IS NOT NULL FROM ferry.copies ORDER BY service"
	b.becomes(surveying, "false, false")
	b.halt("north", true)
	b.exec("SELECT pg_terminate_backend(pid) FROM ferry.copies WHERE service = 'north/bank'")
	b.becomes(surveying, "true, false")
	b.exec(ageSurveys)
}

// reconnect returns once a new copy has made the first pass of its survey.
func (b *bank) reconnect() {
	const own = " FROM ferry.copies WHERE service = 'south/bank'"
	b.Process("south.copy0").Kill()
	old := b.show("SELECT id" + own)
	b.connect()
	b.becomes("SELECT surveying_since IS NULL OR unanswered IS NOT NULL"+own+" AND id <> '"+old+"'", "true")
	b.exec(ageSurveys)
}

func TestAnotherServiceThatReconnectsWithoutItsLedgerHoldsUpNoRow(t *testing.T) {
	b := south(t)
	b.strandAnotherService()
	if b.exec(draw("north/echo")); !b.leaves() {
		t.Fatal(b.show("SELECT message FROM ferry.problems"))
	}
}

func TestRowsLeaveAfterAllServicesReconnectWithoutOneLedger(t *testing.T) {
	b := south(t)
	b.strandAnotherService()
	b.reconnect()
	var wrong error
	if b.exec(draw("north/echo")); !b.leaves() {
		b.keepsBack("", "the connector of north/bank waits for its ledger")
		wrong = errors.New("south's row waits for north's ledger, though nothing was restored")
	}
	openbug.Shows(t, "Triggers' calls can wait for an unrelated ledger after their connector reconnects", wrong)
}

// sendALockedRow makes a call under a drawn key, whose row cannot get its index.
func (b *bank) sendALockedRow() {
	b.halt("south", true)
	b.connect()
	b.exec(draw("north/bank"))
	b.begin("SELECT FROM ferry.calls FOR UPDATE")
	b.halt("south", false)
	b.Until("the call is saved", func() bool { return b.saved("north/bank") == 1 })
}

func TestALockedRowHoldsUpNoOtherPairAfterARestart(t *testing.T) {
	b := south(t)
	b.sendALockedRow()
	b.reconnect()
	if b.exec(draw("north/echo")); !b.leaves() {
		t.Fatal(b.show("SELECT message FROM ferry.problems"))
	}
}

func TestALockedRowHoldsUpNoOtherPairAfterItsServerHasRestarted(t *testing.T) {
	b := south(t)
	b.sendALockedRow()
	b.Process("south.copy0").Kill()
	b.exec("DELETE FROM ferry.copies; DELETE FROM ferry.cleared")
	b.reconnect()
	if b.exec(draw("north/echo")); !b.leaves() {
		t.Fatal(b.show("SELECT message FROM ferry.problems"))
	}
}

func TestARowThatWasMadeAgainWithOtherContentExplainsNoCall(t *testing.T) {
	b := south(t)
	b.connect().Kill()
	b.exec(draw("north/bank"))
	first := lostCall
	first.Key, first.Payload = b.show("SELECT key"+drawn), []byte("other")
	_, err := b.Client("south").Send(b.Ctx, first)
	b.Must(err)
	b.begin("SELECT FROM ferry.calls FOR UPDATE")
	b.reconnect()
	b.exec(draw("north/echo"))
	b.keepsBack("", "until that key's row has its index")
}

func TestASurveyFromBeforeADatabaseWasClonedClearsNoService(t *testing.T) {
	b := south(t)
	b.exec(`INSERT INTO ferry.services VALUES ('south/other');
		INSERT INTO ferry.copies (id, service, serves, surveying_since) VALUES ('stopped', 'south/other', '', NULL)`)
	b.db.Reset() // A template may have no other session.
	b.exec("CREATE DATABASE clone TEMPLATE postgres")
	clone := b.server.Database() + " dbname=clone"
	var err error
	b.db, err = pgxpool.New(b.Ctx, clone)
	b.Must(err)
	b.Cleanup(b.db.Close)
	b.start("copy0", "--database", clone)
	b.becomes("SELECT surveying_since IS NULL FROM ferry.copies WHERE service = 'south/bank'", "true")
	b.exec(draw("north/echo"))
	b.keepsBack("", "the connector of south/other is not connected")
}

// The connectors may have worked on a copy of the database meanwhile, and then been brought back.
func TestASurveyByACopyThatHasSinceStoppedClearsNoService(t *testing.T) {
	b := south(t)
	b.exec(`SELECT ferry.enlist('stopped', 'south/other', ''); UPDATE ferry.copies SET surveying_since = NULL`)
	b.start("copy0")
	b.becomes("SELECT surveying_since IS NULL FROM ferry.copies", "true, true")
	b.exec(`UPDATE ferry.copies SET began_at = began_at - interval '1 hour', seen_at = seen_at - interval '1 hour';
		UPDATE ferry.cleared SET at = now() - interval '2 hours' WHERE service = 'south/other'`)
	b.exec(draw("north/echo"))
	b.keepsBack("", "the connector of south/other is not connected")
	b.exec("SELECT ferry.enlist('back', 'south/other', ''); UPDATE ferry.copies SET surveying_since = NULL")
	b.exec("SELECT ferry.note_check('back', 'south/other', 0, 0)")
	b.becomes("SELECT outcome"+drawn, "executed")
}
