# Rules 6, and the end of rules 4

**The problem.** Many fixes change a block's result, and members upgrade one process at a time. So rules 5 must keep their faults, and the fixes need a version of their own.

**Options.** Keeping rules 4 as well would mean testing every fix under three versions, and bringing back an archive writer that the fifth release had deleted. Lifting
rules 4 instead can be refused, if a ledger stopped in the middle of a block, but that loses nothing and the fifth release gets past it. We lift. Rules 6 have one name in the code, and no new
kind of event or message but [one notice that older programs ignore](bugs/replay-forgets-that-a-call-was-long.md), so a gateway of the fifth release that is overlooked still reads everything. `admin upgrade` therefore no longer asks the gateways.
They have one new feature, for [full legs](bugs/leg-of-nearly-256-kib-is-refused.md), which only peers' brokers read. Their one new operation is [`Renew`](renewals.md). A second, `Keep`, was [undone](renewals.md#kept-lots).

**What went wrong on the way.**

- Each golden story began under the oldest rules and upgraded, so raising that constant would have changed all of rules 5's digests at once. The stories now begin under the rules that they pin,
  and were recorded again before the broker changed.
- The note by which a node agrees to a lift had only the block's height. A node that the fifth release had stopped while lifting that block to rules 4 would have run it under rules 5. The note now has the rules too.
- A node told an earlier release by its naming no lift. The fifth release names rules 4, so the test is now for older rules than this program's.
- Many tests named no rules, and so had run under rules 4 without saying so. Under rules 5 they met greetings for the first time.
- The first data of the fifth release for `harness/released` took 116 MB, since copies of blocks are sealed and do not compress. Only one ledger's copies are kept.

**Tests.** Those of a ledger's own behaviour under rules 4 are gone. Those of a peer under rules 4 stay, with a route whose greeting was forgotten in its place. `TestTheLastRelease` has real peers under rules 4.
