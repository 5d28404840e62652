# A member could rewrite every peer's registry in every block

It was a known limit of [membership](../membership.md). A node now takes a burst of 32 of a member's records and then one in 30 s. Only those
that it accepts count, so nobody can spend another's ration. It goes by the clock, because a ration that blocks refill would stay empty on an
idle ledger. A record that is put off is offered again by gossip.

A ledger's own faulty validator, or a sender of transactions to a Cosmos SDK chain, passed by this ration [until rules 6](proposer-passes-by-the-ration-of-records.md).
`TestAMemberCannotPublishInEveryBlock_R20` shows it.
