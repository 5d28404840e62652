package broker_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestR20ABlockKeepsToTheRationOfRecords(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.admin(f.b, registry.Change{SetMember: recordOf("a", "a", 1, member.Active)})
	var records [][]byte
	for number := range uint64(100) {
		records = append(records, recordOf("a", "a", 2+number, member.Active).Encode())
	}
	f.b.Step(records...)
	f.equal(f.b.View().Registry().Member("a").Number, uint64(33))
	latest := records[len(records)-1]
	f.b.Step(latest)
	f.equal(f.b.View().Registry().Member("a").Number, uint64(33))
	f.advance(30 * time.Second)
	f.b.Step(latest)
	f.equal(f.b.View().Registry().Member("a").Number, uint64(101))
}
