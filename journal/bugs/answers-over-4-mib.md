# Answers over 4 MiB

A batch of 150,000 calls saved some 70,000 and refused the rest, each with a message. A stock gRPC client dropped the answer, and
reported `RESOURCE_EXHAUSTED`, which is also the code of a refusal.

An answer with no message takes at most 32 bytes, so those to 100,000 calls always fit, and a larger batch is refused whole. Messages
get the room that is left. A limit that kept every message would have been under 10,000 calls, and have broken batches that work.

A page of 10,000 calls with long names and parents was too large as well, and now ends by its bytes.
