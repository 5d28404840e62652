package sites_test

import (
	"errors"
	"os"
	"regexp"
	"testing"
)

// The admin's files are from before a rotation, as a second admin's may be. Only one node is left to ask.
func TestAnAdminThatMissedARotationReseatsItsLedger(t *testing.T) {
	e := newEstate(t)
	before, err := os.ReadFile(e.Layout.File)
	e.Must(err)
	e.rotate()
	e.awaitHealth()
	e.killPortToRestore(e.machines[:2]...)
	e.Must(errors.Join(os.WriteFile(e.Layout.File, before, 0o600), os.Remove(e.Layout.AnchorFile("port"))))
	e.machines = e.machines[:2]
	restored, follower := e.machines[0], e.machines[1]

	_, refusal, _ := restored.Try("restore", "port", "--order", e.order())
	advice := regexp.MustCompile("`ferry (trust port --fingerprint \\w+)`").FindStringSubmatch(refusal)
	if advice == nil {
		t.Fatalf("an order that names the former set gets %q", refusal)
	}
	follower.Start()
	e.Succeeds(advice[1])
	follower.Stop(follower.node)

	restored.OK("restore", "port", "--order", e.order())
	e.startAll()
	e.reconnect()
	e.call()
}
