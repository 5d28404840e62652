package sites_test

import (
	"errors"
	"os"
	"regexp"
	"testing"
)

func TestAnAdminThatMissedARotationReseatsItsLedger(t *testing.T) {
	reseatAfterAMissedRotation(t, true)
}

func TestAnAdminThatMissedARotationReseatsWithNoNodeToAsk(t *testing.T) {
	reseatAfterAMissedRotation(t, false)
}

// The admin's files are from before a rotation, as a second admin's may be. At most one node is left to ask.
func reseatAfterAMissedRotation(t *testing.T, aNodeRuns bool) {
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
	if aNodeRuns {
		follower.Start()
		e.Succeeds(advice[1])
		follower.Stop(follower.node)
	} else {
		keys := regexp.MustCompile("`(--validators \\w+)([\\w,]+)`").FindStringSubmatch(refusal)
		if keys == nil {
			t.Fatalf("the refusal names no keys: %q", refusal)
		}
		e.Expect(advice[1]+" "+keys[1], 1, "nothing has changed")
		e.Expect(advice[1]+" "+keys[1]+keys[2], 0)
	}

	restored.OK("restore", "port", "--order", e.order())
	e.startAll()
	e.reconnect()
	e.call()
}
