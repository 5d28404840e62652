package postgres_test

import (
	"errors"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func southUnderRules5(t *testing.T) *bank {
	t.Parallel()
	plan := ledger("south")
	plan.Rules = 5
	return open(testnet.Start(t, ledger("north"), plan), "south")
}

func (b *bank) saveLostCallAfterTheSurvey() {
	b.connect()
	b.becomes(surveyed, "true")
	_, err := b.Client("south").Send(b.Ctx, lostCall)
	b.Must(err)
}

func TestACallThatIsSavedAfterTheSurveyRaisesADoubtOnItsPair(t *testing.T) {
	b := southUnderRules5(t)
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
	b := southUnderRules5(t)
	b.saveLostCallAfterTheSurvey()
	b.exec(draw("north/echo"))
	var wrong error
	if b.leaves() {
		wrong = errors.New("a drawn key made a new call while a lost one was open")
	}
	openbug.Shows(t, "Under rules 5, a trigger can pay twice if its first call is held up through a failover", wrong)
}
