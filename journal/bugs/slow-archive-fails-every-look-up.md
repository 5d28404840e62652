# An old look-up never succeeded if the archive took 3 s

An independent tester, a model, put a proxy that waits 4 s in front of a bucket. Listings worked. Every look-up of an archived call failed with "the gateway cannot reach
ledger", and so did its proof and a resend that waited for its outcome. The third release does the same.

A gateway gives a read 3 s, so that an app soon turns to another. The node gave up its download with the request, so no retry got further.

Every look-up now first asks without the archive, within those 3 s. One that needs the archive then has 30 s, as a proof has, and ends sooner if the ledger is lost. Such
look-ups may take only half of the gateway's turns, so that an archive which hangs leaves the rest to other reads.

The fix costs an old look-up one more round trip. While the archive hangs, a look-up fails after 30 s where it took 3, and holds one of its token's [turns for the archive](hung-archive-takes-a-tokens-reads.md) meanwhile.

`TestALookupWaitsForASlowArchive` shows it, and was seen to fail without the fix.
