package route_test

import (
	"crypto/sha256"
	"reflect"
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

func manifestOn(terms string) route.Manifest {
	at := func(ledger string) contract.Address { return contract.Address{Ledger: ledger, Service: "x"} }
	return route.Manifest{
		Source: at("s"), DeadlineMs: 9, Terms: terms,
		Legs: []route.LegEntry{{To: at("a"), Index: 1}, {To: at("b"), Lane: 3, Index: 2}},
	}
}

func TestD7ADealsHashCoversItsTermsAndIsAsBeforeWithoutThem(t *testing.T) {
	digest := strings.Repeat("\x00", 32)
	legs := "\x01a\x01x\x00\x01" + digest + "\x01b\x01x\x03\x02" + digest
	for terms, count := range map[string]string{"": "\x02", "tea": "\x12\x03tea"} {
		m := manifestOn(terms)
		if m.ID() != sha256.Sum256([]byte("ferry/deal/v1\x01s\x01x\x09"+count+legs)) {
			t.Errorf("with the terms %q the manifest is %q", terms, m.Append(nil))
		}
	}
}

func TestR26TermsAreMalformedToALedgerThatLacksTheFeature(t *testing.T) {
	for _, c := range []struct {
		size  int
		reads route.Features
		sound bool
	}{
		{0, route.ReadsDeals, true},
		{1, route.ReadsDeals, false},
		{limit.DealTermsBytes, route.ReadsDealTerms, true},
		{limit.DealTermsBytes + 1, route.ReadsDealTerms, false},
	} {
		m := manifestOn(strings.Repeat("t", c.size))
		leg, legErr := route.DecodeLegBody(
			(&route.LegBody{Manifest: m, Salt: make([]byte, route.SaltBytes)}).Encode(), c.reads)
		word, wordErr := route.DecodeDealWord((&route.DealWord{Stance: route.Asks, Manifest: m}).Encode(), c.reads)
		if (legErr == nil) != c.sound || (wordErr == nil) != c.sound {
			t.Errorf("%+v: a leg gives %v, and a word %v", c, legErr, wordErr)
		}
		if c.sound && (!reflect.DeepEqual(leg.Manifest, m) || word.ID != m.ID()) {
			t.Errorf("%+v: got %+v and %+v", c, leg, word)
		}
	}
}
