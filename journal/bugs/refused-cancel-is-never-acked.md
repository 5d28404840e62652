# A cancel that the peer's service refused was never acked

A developer, a model, found it while teaching `doctor` about cancels. If `Abandon` refuses a cancel, the destination has nothing to send, and a lone
cancel earned no ack. The source went on summoning relays, and its `doctor` reported an unanswered route until the peer next sent anything.

Under rules 6 the cancel of a pending call is acked at once, as an ending is. The story "cancel that is refused" in `broker/golden` shows both rules.
