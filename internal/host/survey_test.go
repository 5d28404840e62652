package host_test

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestABriefSurveyHasTheHeadsOfTheBlockThatItNames(t *testing.T) {
	f := newFixture(t)
	f.submit(1, 10)
	f.Execute()
	prepared, err := f.Prepare()
	f.must(err)
	var survey *ledgerv1.SurveyResponse
	f.Host.PublishWith(prepared, func() { survey, err = f.relay.Survey(f.ctx, &ledgerv1.SurveyRequest{Brief: true}) })
	f.must(err)
	brief := survey.GetBrief()
	if survey.GetHeight() != 1 || brief.GetHeads()[0] != 2 || brief.GetHeadAgesMs()[0] != 1 {
		t.Errorf("the survey is %v, want block 1 with a new head after a call and a greeting", survey)
	}
}

func TestASurveySaysWhichRoutesWaitForTheirSource(t *testing.T) {
	f, says := besideSource(t)
	f.peer.Age = time.Minute
	f.exchange(f.watch(f.relay), &ledgerv1.CarryRequest{Deliveries: [][]byte{f.call("echo", "old")}})
	isShown := func(held bool) func() bool {
		return func() bool {
			f.proposed()
			survey, err := f.relay.Survey(f.ctx, &ledgerv1.SurveyRequest{})
			f.must(err)
			cursor := survey.GetCursors()[0]
			return cursor.GetPending() > cursor.GetIncluded() && cursor.GetUnassured() == held
		}
	}
	f.waitFor(isShown(true))
	says.Store(deniesIt)
	f.waitFor(isShown(false))
}
