# A slow TCP proxy broke links that were moving

It was a known issue of [slow links](../slow-links.md). Behind a proxy each connection's share falls so low that the proxy's window stays shut
for 5 s. Linux counts that against the timeout that finds a cut, though every probe is answered, and ends the link.

The first fix lifted the timeout while the window was shut, and had the kernel probe every second. That needs `TCP_RTO_MAX_MS`, of Linux 6.15, so most
machines kept the bug. [Pacing](#pacing) has replaced it, and the figures here are of the first fix.

With 20 relays behind a proxy of 2 Mbit/s, four CometBFT nodes and 5 MB saved during a cut, on a busy machine:

| | Runs | Links lost to the timeout | All settled after, s |
|---|---|---|---|
| Before | 6 | 0, 15, 57, 83, 129, 294 | 54, 102, 121, 145, 146; in one run half had after 241 |
| After | 6 | none | 57, 58, 61, 70, 73, 217 |

## Pacing

A socket is given no more than its peer's window takes. It is then idle while the window is shut, so no timeout runs, and keep-alive probes
find a cut in the usual 5 s. Nothing wakes a writer when a window opens, so it polls. The window's size is known from Linux 5.4; before that nothing changes.

| Weighed | Against |
|---|---|
| Lift the timeout, and let the probes back off | A cut is found up to as late as the window has been shut. |
| Move the timeout along, since the kernel clamps its next probe to it | It counts from a moment that it does not tell. |
| Pace only before Linux 6.15 | Built first. Most users would have run the one path that no test or tester does. |

**Cost:** a paused process with a full window keeps its link until a ping or 50 s end it. There are two system calls for each window's worth of bytes, and a writer that meets a full window resumes up to an eighth of its wait late,
or a timer's tick. A GiB over loopback took 0.40 to 0.47 s with it and 0.43 to 0.60 s without, in three runs each. Long fast links were not measured.

`TestALinkLastsWhileAProxyKeepsReading` failed after 5 s with neither mechanism, and `TestACutEndsALinkWhoseWindowIsShut` holds the other side. No kernel older than 6.15 was at hand.
