# A client took a proxy for its gateway

A tester, a model, put nginx before each gateway. An idle connector never left a gateway that was paused, and a call with ten minutes stalled. A proxy that answered 404 while its gateway restarted ended the connector.

**Cause.** The client took all that came over a connection for the gateway's. A proxy answers pings itself, so the idle client was content and sent no probe. A 404 reads as a method that the gateway lacks, which is final.

**Fix.** A link whose other end has proved no gateway's key may end at a proxy. There the client goes on probing while it is idle, and tries again after a 404.
A probe that is unanswered now stays open on any link, since a proxy may greet each new stream with bytes of its own.

**Cost.** An idle client with several such gateways sends a probe every 1.7 s, in place of a ping every 2 s. A wrong address behind a proxy is tried until the request's context ends, as one that is down is.

**Tests.** `TestAnIdleAppLeavesAHungGatewayWhoseProxyAnswersForIt` and `TestOnlyAProxyThatKnowsNoSuchMethodIsAskedAgain`.
