# A login outlasted the authority or key that signed it

A tester, a model, took an authority out of a gateway's file. New requests were refused, but an open `CallStream` had calls executed 40 s later. So it was with an issuer's withdrawn key. With the only authority taken out, its certificates went on working.

**Cause.** A login was checked once, when its request began. And a file or key set with nothing in it was taken for one that could not be read.

**Fix.** Each authority and key has a context, which ends when it is no longer listed, and a request's grant ends with that of its login. An empty list, or a deleted file, lists none. The file is read on a timer, since an open stream prompts no reading, and a change counts once two readings agree.

One context for the whole set would have been shorter, but would cut every stream at each of an issuer's routine rotations.

**Cost.** A gateway with `--client-authority` reads that file every 2 s.

**Tests.** `TestAStreamEndsWithItsAuthority` and `TestAStreamEndsWithItsIssuersKey`.
