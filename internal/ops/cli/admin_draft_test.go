package cli_test

import "testing"

func TestG1AnApproverReadsADraftOfARecordThatNoReaderCanSpread(t *testing.T) {
	port := soleMember(t)
	reader := colleague(port, "oncall", "reader")
	approver, key := requireApprover(port), anyKey()
	relay := propose(port, "admin relay add port.far --replace port.relay-0 --key "+key)
	retire := propose(port, "member retire port")
	approver.Expect("admin log port --waiting", 0, "record 2, retiring", "removes relay port.relay-0",
		"adds relay port.far with key "+key)
	for _, number := range []string{relay, retire} {
		if loggedRecord(reader, number).Verify() == nil {
			t.Errorf("any peer would take the record that a reader sees in entry %s", number)
		}
	}
}
