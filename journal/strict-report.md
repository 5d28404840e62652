# A floor that CometBFT cannot move, and keys that do not rise

The floor on CometBFT came from the blocks that were really made, and allowed one more for each attestation. A slow ledger
so raised its own floor. It now comes from the planned slots. On eight ledgers of four validators at 4,500 calls/s, with
each block attested by the next, no call was on this floor, and the mean excess was 4.8 s.

That mean is divided exactly: each hop is charged with how far its miss moved the earliest end, and the rest is the time
to hear. In the same run 1.7 s fell to the second hop, 1.0 s to the third, and 2.1 s to hearing.

Two faults that each leave a quorum can take it together. Excusing the later one whole would outlast the outage, so the
report finds the times at which a third of the nodes were away.

## Keys

A callback gets only the key, and the checker needs to know which call it is for. Storing a number under each key would add
two writes a call to the ledger that is being measured. So the load takes a real key, and replaces its last 14 random
characters with the call's number, scrambled. The store sees the same lengths, prefixes and spread.

With these keys the load used 9 µs of CPU a call at 50,000 calls/s, in one run of `peak.toml` cut to 25 s and 30 relays.
