# A member's rotation before it admitted a newcomer shut that route

The manual admitted it, and a test showed it on real processes. The newcomer took no call from the member until its admin ran `peer trust`. An admission by endorsements printed no such advice.

**Cause.** A rotation is a message on the routes that exist. The newcomer held the root of its `member join`, and the route began under a later one.

**Fix.** Under rules 8 a ledger takes an opening: the rotations from the root that it holds, and the seal of the route's first segment. The source's node makes one when a relay says that the destination's root attests no seal.
It travels as an announcement does, so it needs no new queue or message on a chain.

| Other way | Against it |
|---|---|
| Move the root at any announcement, while the route has taken nothing | A founder's first segments may still wait under the earlier root, and any relay could then shut that route. |
| Accept the seal of any segment | The same, since a later segment has the later root. |
| Keep both roots until the first delivery | A cursor names one root, and relays of 0.7.0 check by it. |

CometBFT runs a block's deliveries before its announcements. So a mempool takes no delivery under the new root until the opening is in a block.

**Cost.** A new form of transaction, and one more block before such a route's first call. The retired validators of those rotations can forge an opening, as those of the first root could already forge the route's segments. More than eight rotations still need `peer trust`.

**Tests.** `TestANewcomerGetsTheCallsOfAMemberThatRotatedBeforeAdmittingIt` was an expected failure. `broker/opening_test.go` has the refusals, and the story "late admission" pins the rule.
