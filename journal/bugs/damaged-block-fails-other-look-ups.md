# A look-up of a damaged block failed those that shared its read

An independent tester, a model, flipped a bit in an old block, and had one app look up the call that ended there. Of other requests, which looked up a sound call or withdrew unused keys,
9 to 30% got `HISTORY_LOST`. That says never to ask again, and that the key may have a call.

Up to 60 look-ups share a request to the ledger, which answers or refuses it whole. They were made again alone only if some block was in the archive.

Now they are after any refusal for good, since that may be about one of them.

**Cost:** while an app asks for a lost block, those that share its read take a second round trip, in their tokens' turns.

`TestALostBlockFailsNoLookUpThatOnlySharesItsRead` was seen to fail without the change.
