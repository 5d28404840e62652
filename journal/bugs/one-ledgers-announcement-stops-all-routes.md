# One node's bad announcement stopped every route of its relays

An independent tester, a model, changed one byte of the key that a third ledger's node announced. Relays passed it on unread, each source
ended the whole stream for it, and each new stream offered it again. One of 32 MiB did the same.

A relay now bounds and decodes an announcement, checks whose it is, and shuns the node otherwise. A source only counts a bad one, which
protects relays of the third release too, but for one that is over its limit on a message. The same road had two more holes. A flood of
well-formed announcements could fill the queue to every source, so each ledger's are thinned to the latest, at four a second after a burst.
And a source could hand out a delivery so large that it ended the destination's stream, so a relay now refuses it.

The first version subtracted from `time.Until` of the zero time, overflowed, and passed on no key at all. The relay's mock ledgers announce
nothing, so only real processes showed that.

`TestR19ARelayPassesOnOnlyALedgersOwnAnnouncement`, `TestR19AFloodOfAnnouncementsIsThinnedToItsLast` and
`TestABadAnnouncementCostsARelayNothing_R19` show it.
