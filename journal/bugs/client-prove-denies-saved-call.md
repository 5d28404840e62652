# The Go client's Prove denied a call that it had saved

An independent tester, a model, restarted a gateway just as two of four validators died. `Prove` was refused for good, though the same client had just saved the call.

A refusal names no block, so the client could not tell that it was old. Both ends are mended: [the client checks the gateway's height](listing-misses-settled-call.md) before it believes
a refusal, and [a restarted gateway keeps its floor](restarted-gateway-denies-saved-call.md). `TestListingsInfoAndRefusalsAreNoOlderThanWhatWasHeard` shows the client's part.
