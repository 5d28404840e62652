# A unary request with two messages was told to retry

An independent tester, a model, sent a unary gRPC-Web request with two messages, and another model tried one with none. The gateway answered `UNAVAILABLE`, "the gateway is stopping".

The transport reports both as unimplemented, which the gateway did not count among the faults of a request. It now answers `INVALID`. The fix costs nothing.

`TestAUnaryRequestWithoutExactlyOneMessageIsInvalid` failed without it.
