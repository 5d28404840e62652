package postgres_test

import (
	"errors"
	"strings"
	"testing"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	"tidewater.example/ferry/client"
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

func (b *bank) sendLostCall() *client.Pending {
	pending, err := b.Client("south").NewSender().Send(b.Ctx, lostCall)
	b.Must(err)
	return pending
}

func (b *bank) saveLostCallAfterTheSurvey() {
	b.connect()
	b.becomes(surveyed, "true")
	_, err := b.sendLostCall().Wait(b.Ctx)
	b.Must(err)
}

// leaves waits until the only drawn key for a service has made its call, or is in doubt.
func (b *bank) leaves(to string) bool {
	left := "SELECT count(index)" + drawn + " AND destination = '" + to + "'"
	b.Until("the row leaves, or is in doubt", func() bool {
		return b.show(left) == "1" || b.show("SELECT count(*) > 0 FROM ferry.problems WHERE kind = 'doubt'") == "true"
	})
	return b.show(left) == "1"
}

func TestACallThatIsNotYetFinalWhenACopyConnectsRaisesADoubt(t *testing.T) {
	b := south(t)
	b.halt("south", true)
	b.sendLostCall()
	b.connect()
	b.exec(draw("north/echo"))
	b.exec(ageSurveys)
	b.becomes("SELECT count(*) FROM ferry.problems", "1")
	b.halt("south", false)
	b.keepsBack(lostCall.Key, "may repeat call "+lostCall.Key)
}

func TestACallThatIsSavedAfterTheSurveyRaisesADoubtOnItsPair(t *testing.T) {
	b := south(t)
	b.saveLostCallAfterTheSurvey()
	b.exec("INSERT INTO ferry.calls (key, destination) VALUES ('own', 'north/bank')")
	b.becomes("SELECT index FROM ferry.calls", "2")
	b.exec(draw("north/bank"))
	b.keepsBack(lostCall.Key, "may repeat call "+lostCall.Key)

	_, err := b.Client("south").Cancel(b.Ctx, "bank", lostCall.Key)
	b.Must(err)
	b.becomes("DELETE FROM ferry.strays RETURNING key", lostCall.Key)
	b.becomes("SELECT index"+drawn, "3")
}

func TestACallThatIsSavedAfterTheSurveyRaisesADoubtOnOtherPairs(t *testing.T) {
	b := south(t)
	b.saveLostCallAfterTheSurvey()
	b.exec(draw("north/echo"))
	var wrong error
	if b.leaves("north/echo") {
		wrong = errors.New("a drawn key made a new call while a lost one was open")
	}
	openbug.Shows(t, "A trigger can pay twice if its first call is held up through a failover", wrong)
}
