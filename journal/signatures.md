# Checking a header's signatures

## The problem

In the first profile of the peak, Ed25519 was 19% of a ledger's CPU. Every ledger checks nearly every header of every
peer, about 2,700 checks a second in all, and each delivery waits for two: the relay's and the destination's.

## Options

`experiments/signatures`, on one core of a shared EPYC machine. Each cell is the median of three runs, in µs a header.

| Way | 3 signatures | 5 | 67 |
|---|---|---|---|
| standard library, one at a time | 142 | 240 | 3,775 |
| curve25519-voi, one at a time | 96 | 157 | 2,706 |
| the same, with keys expanded ahead | 86 | 145 | 2,332 |
| curve25519-voi, as a batch | 81 | 124 | 1,436 |
| as a batch, with keys expanded ahead | 70 | 113 | 1,065 |

## The choice

The plain batch. Expanded keys would save another tenth at the usual sizes, but need a cache of 1.5 KiB a key in every
relay, and a verifier that is no longer a pure function. The library was already linked, by CometBFT. [Wider networks](width.md)
later made that cache worth having.

A batch draws random weights, which looks wrong in code that validators must agree on. With the cofactored equation the
weights change the answer with a chance of 2^-128. That equation accepts a few crafted signatures which the standard
library refuses, so gateways' batches moved to the same library, and there is one rule for both.

The price is that an error no longer names the validator whose signature is bad.

## What I guessed wrong

I expected batches to pay only for large sets. With three signatures one already beats expanded keys.
