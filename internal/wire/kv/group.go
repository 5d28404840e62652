package kv

import "bytes"

// A key of GroupHeadBytes that starts with GroupTag is the head of a group. Its members are the longer keys that start
// with it, which are shorter than MaxMemberBytes.
const (
	GroupTag       = 'D'
	GroupHeadBytes = 6
	MaxMemberBytes = 32
)

// GroupHead reports whether a key is of that kind.
func GroupHead(key []byte) bool { return len(key) == GroupHeadBytes && key[0] == GroupTag }

// Grouper is a Store on which the deletion of a head ends its group, at no cost for each member. They may still be
// read for a while, for longer on one node than on another, so a reader must check that their head is there. No key of
// the group may be written again.
type Grouper interface {
	// EndsGroups does nothing.
	EndsGroups()
}

// EndsGroups implements Grouper.
func (Memory) EndsGroups() {}

func (m Memory) endGroup(head []byte) {
	for key := range m {
		if bytes.HasPrefix([]byte(key), head) {
			delete(m, key)
		}
	}
}
