# A deal whose payloads had 256 KiB together was refused

Two independent testers, both models, found it. Two legs of 128 KiB were `INVALID`.

The limit also counted the legs' addresses.

Under rules 6 it counts the payloads alone, at the cost of decoding the legs once more. Each leg must still fit its peer's `payload_bytes` together with the manifest, so a leg of 262,050 bytes is still refused.
Leaving the manifest out was tried, and the peer then froze the honest source. To lift that, peers would need a new feature. See the story "largest deals" in `broker/golden`.
