package muster

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestR16RelaysAreSummonedWhileADocumentDoesNotCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParade(t, 8)
		p.Lack("b")
		p.Lack("b")
		p.pass(time.Hour)
		p.Lack("b")
		p.pass(waveEvery)
		p.want("summoned for a passing trouble", checked)
		for range 3 {
			p.Lack("b")
			p.pass(waveEvery)
		}
		p.want("never summoned", unchecked)
		p.join()
		p.pass(time.Second)
		p.want("not told of it", func(r *fakeRelay) bool { return !slices.Contains(r.overdue, "b") })
		p.forgetChecks()
		p.pass(time.Hour)
		p.want("summoned after the trouble", checked)
	})
}
