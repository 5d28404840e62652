# Shared reads kept a lone stream from catching up

An independent tester, a model, compared gateways from before and after [streams shared their reads](restarted-gateway-is-swamped-by-its-streams.md). No release has this bug.

| One reader | Before sharing | With sharing | Now |
|---|---|---|---|
| 20 s behind outcomes of 4 Mbit/s, on a link of 10 | level in 24 s | no nearer after 80 s | 43 s |
| The same, with a proxy in place of the kernel's shaping | 13 s | no nearer after 80 s | 30 s |
| 300 blocks at 20 ms, after a stream that wanted every third | 0.1 to 0.3 s | 2.3 s | 0.3 s |

Both cases came from how many blocks a stream asked for. Each of its reads began again at 64, so the first stretch was cut short and what was in flight was wasted.
A stream also took its count from the last stretch that it passed, even another stream's of one block.

A stream now keeps its count from read to read, and a stretch with room to spare never lowers it.

**Cost that remains:** a stream's first stretch can still waste 4 MiB. A lone reader on a slow or distant link, or behind a slow archive, took up to three times as long as before sharing.

`TestAReaderAsksForTooManyBlocksOnlyAtFirst` and `TestASparseReaderDoesNotShortenAnothersStretches` failed without the fix.
