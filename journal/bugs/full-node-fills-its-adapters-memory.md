# A full node filled its adapter's memory

An independent tester, a model, padded one answer to `status` with 1 GiB. The adapter's peak memory went from 130 MiB to over 2 GiB. An RPC answer had no bound, and a gRPC answer had one of 2 GiB.

Every answer now has a bound, in `cosmos/link/bounds.go`: 1 MiB over the RPC, and 4 MiB over gRPC. Only a proof may have 65 MiB, since one of absence holds two leaves, and such proofs are read one at a time.
A proof's fields are counted before it is decoded, since empty ones grow fiftyfold.

A whole record has no bound. An adapter read one only to follow a rotation, and now asks for just the attested part. An earlier release's full node ignores that, so upgrade it if such a record is over 4 MiB.
A proof of over 4 MiB is now asked for twice. See the tests in `cosmos/link/bounds_test.go`.
