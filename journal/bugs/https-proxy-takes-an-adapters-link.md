# `HTTPS_PROXY` took an adapter's link to its chain

An independent tester, a model, found it with a proxy that takes only port 443. No call worked. The gRPC library heeds that variable unless it is told not to, and `link.Dial`, the only place that dials with it, now tells it. `TestTheProxyOfBucketsDoesNotTakeALinkToAChain` shows it.
