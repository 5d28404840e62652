# A key sent twice let a Sender's later calls overtake earlier ones

An independent tester, a model, sent open, debit, open again and release through one `Sender`. Under backpressure they were executed
as open, release, debit. When the debit was refused for good, the release was saved.

The release named `open` in `after`, and that was saved, so nothing tied it to the debit. The resend's answer also marked the chain
as whole again. A conflict on the same pair did the same, and so did a key that an earlier process had saved.

The first fix looked each supplied key up before its follower went. That left [a race](two-senders-of-one-key.md), and a follower now names its predecessor's own `after` instead. An answer that came from a used key leaves a
broken chain broken. The first idea was to have the ledger check a resend's `after`, which changes nothing for the follower.
[The design](../sender-order.md) has the options and the cost. The manual tells apps on the bare API the same rule.

`TestAKeyThatHasACallLetsNoLaterCallPassAWaitingOneR8` and `TestAKeyThatHasACallLetsNoLaterCallPassARefusedOneR7` show it.
