# A deal whose payloads had 256 KiB together was refused

Two independent testers, both models, found it. Two legs of 128 KiB were `INVALID`.

The limit also counted the legs' addresses.

Under rules 6 it counts the payloads alone, at the cost of decoding the legs once more. [A leg of 262,050 bytes](leg-of-nearly-256-kib-is-refused.md) took another fix.
See the story "largest deals" in `broker/golden`.
