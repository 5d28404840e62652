package broker_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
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
	var wrong error
	if taken := f.b.View().Registry().Member("a").Number - 1; taken > 32 {
		wrong = fmt.Errorf("one block took %d records of one member", taken)
	}
	openbug.Shows(t, "A faulty validator can pass by the ration on members' records", wrong)
}
