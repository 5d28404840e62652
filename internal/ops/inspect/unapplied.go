package inspect

import (
	"fmt"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
)

// reportPatience is a few times as long as a sound worker goes between two reports of what it has applied.
const reportPatience = 20 * time.Second

// noteUnapplied finds the workers that have stopped applying verdicts. A quiet ledger's last block may be old.
func (r *reading) noteUnapplied(listed *netfile.Ledger) {
	now := time.UnixMilli(max(r.routes.GetTimeUnixMs(), time.Now().UnixMilli()))
	for _, worker := range r.held.GetUnapplied() {
		still := now.Sub(timeOf(worker.SinceUnixMs))
		if still > reportPatience+3*(r.interval(listed)+listed.Finality()) {
			r.Troubles = append(r.Troubles, Finding{
				Kind: StuckWorker, Subject: r.Name + "/" + worker.Service, From: r.Name,
				Problem: fmt.Sprintf("its calls were executed up to block %d, and for %v it has reported none "+
					"applied from block %d on", worker.Through, still.Round(time.Second), max(worker.From, 1)),
				Next: "start the worker if it is down; otherwise read its log, since a verdict may fail to apply",
			})
		}
	}
}
