# A worker on a Cosmos chain got no offers after a burst or a restart

An independent tester, a model, had 16,384 calls wait on 512 pairs, and in another run one call on each of 10,000. Every stream of offers failed, and the calls stalled.

The gateway listed 10,000 pairs, and read 1,024 inboxes, in one request with 3 s to answer. An adapter reads each item from its node, so that took longer, and the next stream asked the same.

Both reads now begin at 256 items, grow fourfold while they are quick, and halve when they are slow. A cursor for the list would need a new field, and the queue that it pages moves with each block. It costs
a quick node three more reads at a stream's start. With a slow one, pairs past the list come into view as others clear, or as calls arrive on them.

`TestOffersComeFromANodeThatIsTooSlowForOneLargeRead` shows it.
