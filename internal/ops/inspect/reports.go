package inspect

import "strings"

// noteReports makes a finding of each line that the program behind a service has reported.
func (r *reading) noteReports() {
	for _, report := range r.held.GetReports() {
		for line := range strings.Lines(report.Troubles) {
			r.Troubles = append(r.Troubles, Finding{
				Kind: TroubledService, Subject: r.Name + "/" + report.Service, From: r.Name,
				Problem: "it says: " + quote(strings.TrimSpace(line)),
				Next:    "remove the cause, and that program withdraws its report; its log may say more",
			})
		}
	}
}
