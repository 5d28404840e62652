# A slow TCP proxy broke links that were moving

It was a known issue of [slow links](slow-links.md). Behind a proxy each connection's share falls so low that the proxy's window stays shut
for 5 s. Linux counts that against the timeout that finds a cut, though every probe is answered, and ends the link.

A socket is now looked at a second after enough is written to fill its peer's window. If that is shut, the timeout goes to 50 s, the kernel
probes every second, and the link is ended once 5 s pass with no answer. So a cut is found as soon as before. The probes' interval needs
`TCP_RTO_MAX_MS`, of Linux 6.15. On an older kernel they back off, a cut would be found late, and so the bug remains there. Pacing writes by
the window would work on any kernel, but has to poll on every fast link too, and was not built.

With 20 relays behind a proxy of 2 Mbit/s, four CometBFT nodes and 5 MB saved during a cut, on a busy machine:

| | Runs | Links lost to the timeout | All settled after, s |
|---|---|---|---|
| Before | 6 | 0, 15, 57, 83, 129, 294 | 54, 102, 121, 145, 146; in one run half had after 241 |
| After | 6 | none | 57, 58, 61, 70, 73, 217 |

The costs are a timer and a system call a second on a busy link, and that a paused process with a full window keeps its link until a ping
or those 50 s end it. `TestALinkLastsWhileAProxyKeepsReading` and `TestACutEndsALinkWhoseWindowIsShut` show it.
