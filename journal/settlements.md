# Settling with a member that is gone

## The problem

A bank had 500 in escrow for two calls to a ledger that had lost its site. It still had after 26 minutes, and after `cancel`, `waive`, `peer suspend` and `member drop`. A source has no timeout, and that is right: the dead ledger may have
executed either call. The runbook said to settle by agreement, and nothing could record one.

## The design

The ledger takes the agreed outcomes as if the peer had sent them, as receipts and endings. So order, handlers, waivers, keys, streams and proofs all work as they did, and the only new thing in an outcome is one flag.

| Question | Chosen | Turned down |
|---|---|---|
| How is the route closed? | As a freeze that no thaw ends. Intake, relays and key announcements already heed a freeze. | A flag in the registry, which `set_peer` overwrites. Every place that asks about a freeze would need a second question. |
| What becomes of the unacked segments? | They are deleted, and nothing more is sealed. | Pretending that the peer acks everything. The outboxes would then drain into attested segments, which a relay could give to a restored peer after their calls were refunded. |
| Where do the gone ledger's verdicts come from? | Its state: the segments that it has no ack for, and its outboxes. That is exactly what the survivor may lack, with the results. | Its history, whose verdicts have no result for a contract, and must be searched. |
| Who checks them? | The command that signs. | The survivor's broker, by proofs. It would need every proof in the change, and could still not tell that one was left out. |
| Which key signs for the gone member? | That of its record, which the survivor's state has. | Its admin key, which no peer's state has. Its validators' keys, which may be lost. |
| How does a long list fit in a change of 256 KiB? | Runs of calls that end alike, in several changes that are each signed. | One change with a hash, and pages that need no approval. That would be a second way for an admin's word to reach the broker. |

A settlement names the link of the last segment that the survivor has taken. If the peer turns out to be alive and one more arrives, the settlement is void, so it cannot contradict a verdict that the survivor has.

## Deals

The protocol of [deals](deals.md) is safe whatever one ledger says, so a settlement may put words in the gone one's mouth. Two cases need more.

- **A source that has said commit** waits for two legs that end alike. If it took "rolled back" for the gone leg of two while the other had committed, it would wait for ever. So it takes no agreed outcome, and needs only as many legs as can still speak.
- **The gone leg may have committed without being heard.** To say *never* for it would abort the others, against a verdict that its archive holds. So the settlement lists those deals, and a locked leg takes that as its *sure*.

The test lets each ledger of a deal of two or three legs go after each of eight rounds, and requires that all ledgers end alike, the gone one included.

## What it does not stop

The survivor's admins can already make their ledger believe anything of a peer, with `peer trust` and keys of their own. They can likewise approve another record key. A settlement gives them no new power, and leaves the signer in the admins' log.
Others are not misled, since [`verify` checks the signature itself](bugs/survivor-signs-both-sides-of-a-settlement.md).

A relay may still hold a delivery of a call that was refunded. A restored ledger would execute it, which is why the gone ledger must never run again. The survivor takes nothing from it.
