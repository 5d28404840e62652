# A long call to a silent peer was refused for good

Three independent testers, all models, made a first long call or deal to a peer that was down, or slow to finalize, for over 15 s. It was refused as `INVALID` with `RETRY_NEVER`, and the Go client then barred the app's key. The same request succeeded later under another key. The scripts `outage-makes-a-long-call-invalid` and `silent-peer-makes-a-long-call-invalid` show it too.

Under rules 5 the broker stops advising a retry 15 s after it has greeted a peer. The gateway took that for the peer's lack of the feature, though nothing had been heard from it.

The gateway now gives `BACKPRESSURE` for as long as the peer has named no features. The cost is that a long call to a peer under rules 4 is retried until its app gives up. What handlers are told is part of a block's result, so this fix does not change it.

`TestAPeerThatHasNamedNoFeaturesGivesBackpressureL1` in `internal/gateway/cause` fails without the fix.
