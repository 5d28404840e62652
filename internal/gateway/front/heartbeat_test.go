package front

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

type reportedHeights struct {
	connect.ServerStream
	heights []uint64
}

func (r *reportedHeights) Send(response any) error {
	r.heights = append(r.heights, response.(*ferryv1.OutcomesResponse).Height)
	return nil
}

func TestAQuietStreamReportsFewBlocksAndAlwaysTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		app := &reportedHeights{}
		s := &beatingStream{ServerStream: app}
		for height := range uint64(22) {
			response := &ferryv1.OutcomesResponse{Height: height}
			if height == 11 {
				response.Outcomes = []*ferryv1.Outcome{{}}
			}
			_ = s.Send(response)
			time.Sleep(2100 * time.Millisecond)
		}
		time.Sleep(quietReportEvery)
		s.end()
		if want := []uint64{0, 1, 2, 3, 4, 6, 8, 11, 12, 13, 14, 15, 17, 19, 21}; !slices.Equal(app.heights, want) {
			t.Errorf("the stream reported the blocks %v, want %v", app.heights, want)
		}
	})
}
