package inspect

import (
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// EndedCall is one entry of a listing.
type EndedCall struct {
	Time   time.Time `json:"time"`
	Height uint64    `json:"height"`
	Pair   Pair      `json:"pair"`
	Index  uint64    `json:"index"`
	// Verdict is "executed" or "rolled back".
	Verdict string `json:"verdict"`
	Reason  string `json:"reason,omitempty"`
	// Key, Agreed, Parent, Token and Deal are known on the source only.
	Key    string  `json:"key,omitempty"`
	Waived bool    `json:"waived,omitempty"`
	Agreed bool    `json:"agreed,omitempty"`
	Parent *Parent `json:"parent,omitempty"`
	Token  string  `json:"token,omitempty"`
	Deal   *Deal   `json:"deal,omitempty"`
}

// EndedCallOf converts a gateway's answer.
func EndedCallOf(c *ferryv1.EndedCall) EndedCall {
	return EndedCall{
		timeOf(c.TimeUnixMs), c.Height, pairOf(c.Pair), c.Index, words(c.Verdict), words(c.Reason),
		c.Key, c.Waived, c.Agreed, ParentOf(c.Parent), c.Token, DealOf(c.Deal),
	}
}
